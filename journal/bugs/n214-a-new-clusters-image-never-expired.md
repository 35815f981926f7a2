# An image made just after the founding never expired

Bug: N214

Found by: an independent tester of the operator's tools.

**How it showed.** On a very busy machine, `a_founder_that_is_put_back_out_of_reach_has_expired_and_is_not_resumed` failed in two runs of three. It copies a founder as soon as that is ready, and a day later the copy resumed by itself.

**Cause.** [Expiry](../decisions/old-lists-expire.md) went by the committed list, and one with no date never expires. No time is agreed until there are voters, so the first list had no date, and the node served before a renewal was durable.

**Fix.** The founding entry holds its founder's own time, which stands in until a committed list has a date. The list does not take that time, since a clock that is far ahead would then keep it from expiring.
Treating every undated list as expired would be simpler, but an upgrade would then need an operator.

**A wrong guess** was that only the commit index lagged. Going by the first date in the log, committed or not, left the test failing.

**Tests.** `a_list_expires_however_soon_after_its_founding_the_cluster_stopped`.
