# A device's stale block lists can fill the links between relays

Bug: Z7

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A stale BlockList of five bytes is answered with the whole list, of 55 KB, over the lane that carries the log. The links between relays have 1 Gbit/s each way (MBIT=N changes that). One person's DEVICES (4) stay within their rate.

**Cause.** A request of five bytes could bring a whole list, on the lane that carries the logs. A repeated amendment and a query of seats can do the same.

**Fix.** A node sends one person a megabyte of such answers a second on each link, and drops the rest. Devices repeat what goes unanswered.

**Cost.** A thief can delay such answers to the phone's owner. A revocation needs none.

**Test.** `one_person_gets_a_megabyte_of_lists_a_second_and_takes_nobody_elses`.
