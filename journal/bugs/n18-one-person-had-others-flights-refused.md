# One person could have everybody else's flights of messages refused

Bug: N18

Found by: not recorded.

A device sends up to 128 messages before it waits for a record. The tests of floods sent one at a time, and so missed two ways in which one person could have most of such a flight refused.
Both were shown on a gateway with a pretend node, and neither was tried on real relays.

1. Each of 64 devices may always have one request of 1 MiB waiting, which together is more than the 48 MiB at which the node is short of memory. Everybody's
   [share](h5-frames-swelled-when-decoded.md) then shrank to 64 KiB, and a bystander had 106 messages of 128 refused. It now shrinks to 1 MiB.
2. A leader does not answer a repeated message, so the gateway counts it as in flight for two seconds. Eight from each of 64 devices filled the window, and a bystander had 120 of 128 refused,
   and was then treated as having a backlog for five seconds.

The second was first fixed by setting apart the one person who had most in flight, and two people could still fill the window. Now everybody is set apart who has more in flight than one device
can, or who has lately had more than eight messages refused or unanswered. Eight messages that are logged make up for one that is not. The messages of those people fill the window only for each other.
So whoever wants to fill it for a bystander must have messages logged, which widens it, and costs quota.

**Cost.** While a node is short of memory, each person may have up to 1 MiB more waiting. Under overload a gateway can let in up to two windows. A flood of repeats is recognised only after its first two seconds.
An honest person whose flight has just lost to a removal is set apart for up to ten seconds.

**Tests.** `one_person_who_leaves_the_node_short_of_memory_has_nobody_elses_flight_refused`, `one_persons_unanswered_messages_have_nobody_elses_refused`,
`two_peoples_unanswered_messages_have_nobody_elses_refused` and `many_peoples_futile_messages_have_nobody_elses_refused`.
