# A restored device made a queued removal a second time

Bug: N39

**How it showed.** A phone was backed up while a removal was queued. It then made the removal, and an admin added that person again. The backup was put back, and
removed the person a second time.

**Cause.** The restored device had relied on the later addition to end the request. Since [N27](n27-targets-defeated-a-queued-removal.md) a removal does not yield
if its target may have brought somebody in, and since [N28](n28-a-queued-removal-was-given-up-after-a-gap.md) it does not yield to a gap.

**Fix.** A device that may be a copy looks for its own work in the log: a commit of its own or a Removal that it signed, which takes out one of the request's targets, may be later than the
request, and is explained by nothing that this copy has sent. The request then counts as begun, so the log strikes it out, and it ends as done.

**Cost.** None.

**Limit.** If those records have expired, the device cannot tell a restore from a reboot, after which the removal must go on (N28). Ending every such removal as unknown would bring N28 back
for each browser and each rebooted device. A change of the device's own leaf inside the gap would show most restores, but not one whose removal another member committed. That has not been built.
The expected failure is `a_removal_is_not_made_a_second_time_by_a_device_that_is_restored_after_a_gap`.

Open: If a device is put back from a backup in which a removal was still queued, and the relays no longer keep the records of that removal, somebody who has since been added again is removed a second time.

**Test.** `a_removal_is_not_made_a_second_time_by_a_restored_device`.
