# A restart missed a removal that was queued in the frozen group

Bug: RS1

Found by: [the check of the final code](../runs/checking-the-promises-on-the-final-code.md).

**How it showed.** After a restore, an admin who was connected asked to remove somebody from the frozen group, and that was queued. Another admin then restarted the group. The person had a seat, and read until the first admin next connected.

**Cause.** A device said whom it was removing only as it learned that the group was frozen.

**Fix.** It reports again whenever it has somebody new to remove.

**Test.** [`rs1_a_restart_misses_a_queued_removal.py`](../../audit/bugs/membership/rs1_a_restart_misses_a_queued_removal.py), which failed before the fix.
