# One person could have everybody else's flights of messages refused

Bug: N18

A device sends up to 128 messages before it waits for a record. The tests of floods sent one at a time, and so missed two ways in which one person could have most of such a flight refused.
Both were shown on a gateway with a pretend node, and neither was tried on real relays.

1. Each of 64 devices may always have one request of 1 MiB waiting, which together is more than the 48 MiB at which the node is short of memory. Everybody's
   [share](h5-frames-swelled-when-decoded.md) then shrank to 64 KiB, and a bystander had 106 messages of 128 refused. It now shrinks to 1 MiB.
2. A leader does not answer a repeated message, so the gateway counts it as in flight for two seconds. Eight from each of 64 devices filled the window, and a bystander had 120 of 128 refused,
   and was then treated as having a backlog for five seconds. The messages of the person who has most in flight now fill the window for that person alone.

**Cost.** While a node is short of memory, each person may have up to 1 MiB more waiting. Under overload a gateway lets in more than its window, by what one person has in flight.
Two people who act together can still fill the window.

**Tests.** `one_person_who_leaves_the_node_short_of_memory_has_nobody_elses_flight_refused` and `one_persons_unanswered_messages_have_nobody_elses_refused`.

`two_peoples_unanswered_messages_have_nobody_elses_refused` shows what is left, and is an expected failure.

Open: Two people who flood a relay together from many devices can have other people's bursts of messages put off for as long as they keep it up; nothing is lost.
