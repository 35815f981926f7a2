# A send waits for all of another group's backlog

Bug: XL6

Found by: the independent test of the limits at `598afa08`.

**How it showed.** A phone on 1 Mbit/s had a message queued behind 8 MB in one group. A send to another group, in which it had missed 20 messages, took 50 to 74 s, against 4 s with nothing queued. With 400 missed it sometimes took 77 s.

**Cause.** A device listed a group as open only while it was over 32 records behind, and a gateway served no other backlog while any was listed. Open groups took turns, whatever each lacked.

**Fix.** A device lists every group in which its user waits, however little that lacks. A gateway serves the open group that lacks least, and holds far longer ones until its reply is saved. See [the decision](../decisions/a-gateway-peeks-and-never-asks-twice.md).

**Measured.** The send takes 1 s with 20 missed, with or without the other message, and 2 s with 400. Each is one run.

**Tests.** `an_open_group_that_lacks_little_waits_for_no_longer_one_and_nor_does_its_reply`, `a_waiting_message_opens_its_group_however_little_that_lacks`, and `audit/bugs/signal/xl6_a_send_waits_for_another_groups_backlog.py`.
