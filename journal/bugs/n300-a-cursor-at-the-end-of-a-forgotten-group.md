# A device at the end of a forgotten group's log waits for ever

Bug: N300

Found by: the simulator, with `HAWSER_HARSH=churn,people,strict,days,backups`, when an unrelated change shifted its schedule. Seed 8301342 shows it at `7dbfb3e3`.

**How it showed.** A phone stayed in Rejoining, with messages and changes queued. Its Asks were refused as `NOT_A_MEMBER`, and each Follow was answered with a Head.

**Cause.** The phone was in the state of [N41](n41-a-connected-device-waits-in-a-forgotten-group.md): it had missed one departure, read the last, and the relay had since forgotten the group.
N41's fix follows the group again, and counts on a refusal. But the gateway took a cursor with no seat *at* the head for one that is ahead of its node, and put off judging it until the next
record. A group that is over has no next record. N41's test supplied the refusals itself, so it never met the real gateway's answer. Release 0.1.0 has the same fault.

**Fix.** A seat's records begin after the record that gave it, so a node whose head has reached a cursor knows every seat that could hold it, and refuses at once. The only exception is the
creator's cursor at 0, before the group exists.

**Wrong guess.** That the departure which ends a group should repeat the earlier warrants. The relay already logs them again for a member that asks, until it forgets the group.

**Test.** `a_cursor_with_no_seat_is_refused_even_at_the_end_of_a_log_that_never_grows`. N41's test covers what the device does with the refusal.
