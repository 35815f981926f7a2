# After a rollback a retention's serial was signed twice, and a device called an honest relay a liar

Bug: N186

Found by: an independent tester of the fix of N157.

Fixed by [judging a relay by the period that it presents](../decisions/retention-is-what-a-relay-presents.md), which replaced the fix below and its two tests.

**How it showed.** On real relays, a device learnt a retention that a restore of every relay then lost. The operator shortened the period, under the same serial. Six days later the device raised the alarm that recent messages had expired,
read nothing, and could not send. That breaks promises P9 and D14. It is older than [N157's fix](n157-a-repeated-period-cancelled-no-shortening.md), which made it likelier by giving every repeat a serial.

**Cause.** The next serial comes from the cluster, and a device took only one that was above its own.

**Fix.** A device also takes a signed retention with a higher floor. The floor moves on with the time of signing and never falls, so without a rollback this takes nothing that the old rule refused.

**Cost.** After a rollback, a lying relay can choose between the authority's lost and present settings. If the lost settings included a shortening with `--accept-loss`, their floor can be the higher for up to the days that it took off.
Giving the new period until its serial has passed the lost one's then mends it.

**What the fix leaves.** An independent tester of the fix set 180 days, restored every relay, and set the restored 30 days again within the hour. A device that had learnt the 180 kept them, and after 36 days away raised the same alarm, read nothing new and could not send.
A change takes its floor from an hour ahead and a repeat from the present, so for that hour the lost change has the higher floor under the same serial. Giving the period once more should mend it, though that was not run.
No fix was tried, for lack of time. Giving a repeat the same hour would probably close this case, but would move the horizon on each repeat.

**Attacked independently** on real relays. That found the case that is still open.
