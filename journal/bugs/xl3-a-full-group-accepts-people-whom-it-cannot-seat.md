# A full group accepts people whom it cannot seat, and they miss its messages

Bug: XL3

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

**How it showed.** A full group accepts people whom it cannot seat, and they miss its messages.

`xl3_a_full_group_takes_people_it_cannot_seat.py`. **Loss and wrong answer. Plain use.**

- **Steps.** A group has 32,768 devices. Ada adds Dana, who is invited but has yet to enrol. Dana enrols. Ada sends three messages.
- **Expected.** The refusal that an enrolled person gets ("the group has no room"), or the messages.
- **Got.** `add` exits with 0 and says that she can read once she has enrolled and joined. All three sends exit with 0 and no warning. She gets none. Her `status` lists the group as awaited, with no reason.
  In one trial she was seated once thousands had been removed, and had only what followed. A member's second phone fared the same.
- **Runs.** 3 of 3 people, in two clusters. With one free seat she got 3 of 3 messages.
- **Promise.** Q179; docs/cli.md: "they get every message that is written after they do". docs/protocol.md lets messages pass a device that does not fit, but no user is told of that.
- **Cause (read).** A reserved place costs nothing for the first 2,048 entries, and then a sixth of a seat (`protocol/src/roll.rs:113`). By that arithmetic an empty group takes about 198,000 people, and can seat 32,768.
- **Rule.** A vacant place counts as a whole seat when somebody is added. Whenever a message passes a due device by, its sender and that device are told.

**Fix.** A leader refuses a commit that puts anybody new on the roll, unless a seat is left for each vacant place. It hands out no such addition either. Members judge commits as before, so old ones agree. So is one that also removes somebody ([YG1](yg1-an-addition-with-a-removal-overfills-a-group.md)).
A member's further phone in a full group is still passed by in silence, which is [KA4](ka4-a-sender-is-not-told-when-a-confirmed-message.md).

**Test.** `a_full_group_keeps_a_seat_for_each_place_and_a_message_waits_for_the_room_that_a_removal_makes`, and `audit/bugs/signal/xl3_a_full_group_takes_people_it_cannot_seat.py`.
