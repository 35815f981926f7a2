# A revocation whose signer the backup lacks stays lost

Bug: YR2

Found by: the design of [the fix of YR1](../decisions/devices-give-revocations-back.md), as what it leaves.

Open: After a restore or a rollback, a phone that was revoked by a device newer than the backup, as by a recovery code, connects until the operator revokes it again.

**How it shows.** Ben uses his recovery code after the backup. After the restore his stolen phone connects. Those who had read the revocation add it to nothing, and hold their messages from his next phone.
The same goes for a revocation that was signed over entries which are lost, until its signer connects and signs it anew.

**Cause.** A list takes an amendment only from a device that it has, over a head that it has. Every device checks that, those of 0.2.0 included, and a looser rule would let a captured relay cut a list.

**Test.** `a_revocation_by_a_device_that_the_backup_lacks_is_given_back_too` is expected to fail.
