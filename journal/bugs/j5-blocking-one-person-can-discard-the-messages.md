# Blocking one person can discard the messages of a group that another added you to

Bug: J5

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Blocking one person can discard the messages of a group that another added you to.

**How it showed.** A seat that has ended is offered in the name of the wrong adder, so a block of somebody else discards its messages.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`j5_ended_seat_is_blamed_on_creator.py`](../../audit/bugs/record/j5_ended_seat_is_blamed_on_creator.py), expected to fail.
