# Of two rollbacks, only the later was reported

Bug: N169

Found by: an independent tester of the operator's tools.

**How it showed.** Every relay was restored twice before the operator looked, and devices proved both losses. `hawser admin status` gave only the second period, and acknowledging it ended the report of both. That breaks promise D14.

**Cause.** A shard reported its latest proven loss, and an acknowledgement covers every loss up to its time.

**Fix.** A shard reports the period from the start of its first proven loss to the end of its last.

**Cost.** That period can include time in which nothing was lost.

**Test.** `the_report_covers_every_rollback_that_acknowledging_it_would_end` fails without the fix.

**Attacked independently** on real relays. Nothing was found.
