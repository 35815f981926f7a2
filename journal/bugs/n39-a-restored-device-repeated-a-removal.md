# A restored device made a queued removal a second time

Bug: N39

Found by: not recorded.

**How it showed.** A phone was backed up while a removal was queued. It then made the removal, and an admin added that person again. The backup was put back, and
removed the person a second time.

**Cause.** The restored device had relied on the later addition to end the request. Since [N27](n27-targets-defeated-a-queued-removal.md) a removal does not yield
if its target may have brought somebody in, and since [N28](n28-a-queued-removal-was-given-up-after-a-gap.md) it does not yield to a gap.

**Fix.** A device that may be a copy looks for its own work in the log: a commit of its own or a Removal that it signed, which takes out one of the request's targets, may be later than the
request, and is explained by nothing that this copy has sent. The request then counts as begun, so the log strikes it out, and it ends as done.

If those records have expired, the device looks at its own leaf. It notes its leaf key before the gap. If the leaf has another afterwards, by a commit or an Update that this copy never made, then
another copy has run since, and has dealt with the request. It ends as already so or as unknown.

**Cost.** The saved form of a wish has changed. If the other copy changed its key and stopped before it sent the removal, the user is told that the outcome is unknown, and must ask again.

**Limit.** Another member may have committed the removal, and the original may never have changed its key again, which it does every week that it is online. The restored device then holds and is told exactly
what it would be after a reboot, with a removal that was never sent, and that one must go on (N28). Only records kept beyond the retention period could tell the two apart.
The expected failure is `a_removal_is_not_made_a_second_time_after_a_gap_in_which_the_original_kept_its_key`.

Since fixed: [after a gap, a removal spares later seats](../decisions/wishes-have-positions.md).

**Tests.** `a_removal_is_not_made_a_second_time_by_a_restored_device` and `a_removal_is_not_made_a_second_time_by_a_device_that_is_restored_after_a_gap`.
