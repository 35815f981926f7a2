# What a revoked phone had linked since a restore stayed valid

Bug: TR1

Found by: a lead from the test of the fixes to restarts and revocations.

Open: After a restore, a phone that a thief has linked from a revoked one stays valid if the operator repeats that revocation before any member's device does. Check that person's devices. One that is barred keeps its seats until it is revoked.

**How it showed.** The operator revokes a phone after the backup. After the restore its thief links another, before any member has given the revocation back. That one goes on connecting, and whoever had not read of the revocation adds it.

**Cause.** The revocation was appended after the link, where it looks honest. Only members who remembered its date knew better.

**Fix.** A revocation that is given back is older than all that has been logged since the relays resumed. So they [bar](../decisions/relays-bar-what-a-list-cannot-end.md) whatever that phone has linked since, and whatever those have.

**What is left,** with no attempt. If the operator repeats her order before any member gives it back, the list has those very bytes, and nothing shows that they were ever lost. The guide has her look at that person's devices then.

**Tests.** `what_a_revoked_phone_has_linked_since_the_restore_ends_with_it`. `also_if_the_operator_repeats_her_order_first` is expected to fail.
