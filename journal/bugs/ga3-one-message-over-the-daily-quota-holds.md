# One message over the daily quota held `devices revoke-this`

Bug: GA3

Found by: the independent test of the fixes to devices.

**How it showed.** The command exited with 4, and the device read on.

**Cause.** A device's own revocation waited for all that was queued, however long the relays had put that off.

**Fix.** [Nothing that ends access, or reads, waits for hours](../decisions/leaving-and-reading-are-never-put-off.md). It goes ahead of what a quota, full disks or a suspension hold, and that is reported as failed. It still waits for a removal.

**Test.** `a_leave_and_a_devices_own_revocation_go_ahead_of_a_message_that_the_quota_holds`.
