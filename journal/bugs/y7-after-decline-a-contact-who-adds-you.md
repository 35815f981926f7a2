# After `decline`, a contact who adds you back cannot wake you

Bug: Y7

Found by: the independent test of push and the bindings at `414cbc76`.

Open: After `decline`, a contact who adds you back cannot wake you.

**How it showed.** A group that a sleeping device has left keeps its old push level when the device is added again.

**Not reached.** No fix has been tried.

**Test.** [`y6_y7_added_again_while_asleep.py`](../../audit/bugs/connectors/y6_y7_added_again_while_asleep.py), expected to fail.
