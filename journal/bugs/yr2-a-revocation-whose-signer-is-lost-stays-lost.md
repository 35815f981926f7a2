# A revocation whose signer the backup lacks stays lost

Bug: YR2

Found by: the design of [the fix of YR1](../decisions/devices-give-revocations-back.md), as what it leaves.

**How it showed.** Ben uses his recovery code after the backup. After the restore his stolen phone connects, until the operator revokes it again. So did one whose revocation was signed over entries that are lost.

**Cause.** A list takes an amendment only from a device that it has, over a head that it has. Every device checks that, those of 0.2.0 included, so the rule cannot be loosened.

**Fix.** A device gives back all its evidence, whose countersignature shows that a list once took it. If the list cannot, the relays [bar the device](../decisions/relays-bar-what-a-list-cannot-end.md).

**Cost.** A new request, a new entry of the log, and a field in snapshots and backups. All need version 7 in force.

**Tests.** `a_revocation_by_a_device_that_the_backup_lacks_is_given_back_too` was expected to fail. `a_bar_outlasts_the_next_restore_and_holds_up_no_new_phone`.
