# On full disks or over the quota, a recovery said "not enrolled yet"

Bug: JA4

Found by: the independent test of the record against every promise at `414cbc76`.

The old phone had been revoked by then. Over the quota, the new one was seated nowhere, and missed messages.

**Cause.** Enrolling waited for the first Stock, which was put off. A seating needs that Stock's last resort.

**Fix.** Enrolling does not wait for a Stock that is put off, and says if the disks are full. The quota lets a device's first last resort through. Full disks do not, but they take no message or seating either.

**Tests.** `over_the_quota_a_new_device_can_stock_once_so_that_it_can_be_seated` and `a_restock_that_waits_for_room_does_not_keep_a_device_from_settling`.
