# A restarted group seated a revoked phone

Bug: RS2

Found by: [the check of the final code](../runs/checking-the-promises-on-the-final-code.md).

**How it showed.** Ben revoked his second phone after the backup, and was away after the restore. Ana had read that, and restarted the group without it. Cy had not, and seated it. It read Cy's messages, while Ana's waited.

**Cause.** It came by a later invitation than Ben's first phone, so the new group's roll took it to be due a seat.

**Fix.** The relays [offer no such seat](../runs/trying-to-break-backups.md) to a device that came from the backup.

**Test.** [`rs2_a_restarted_group_seats_a_revoked_phone.py`](../../audit/bugs/membership/rs2_a_restarted_group_seats_a_revoked_phone.py), which failed before the fix.
