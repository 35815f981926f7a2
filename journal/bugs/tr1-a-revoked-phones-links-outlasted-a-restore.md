# What a revoked phone had linked since a restore stayed valid

Bug: TR1

Found by: a lead from the test of the fixes to restarts and revocations.

**How it showed.** The operator revokes a phone after the backup. After the restore its thief links another, before any member has given the revocation back. That one goes on connecting, and whoever had not read of the revocation adds it.

**Cause.** The revocation was appended after the link, where it looks honest. Only members who remembered its date knew better.

**Fix.** A revocation that is given back is older than all that has been logged since the relays resumed. So they [bar](../decisions/relays-bar-what-a-list-cannot-end.md) whatever that phone has linked since, and whatever those have.

**Limit.** If the operator repeats her order before any member gives it back, the list has those very bytes, and nothing shows that they were ever lost. The guide has her look at that person's devices then.

**Test.** `what_a_revoked_phone_has_linked_since_the_restore_ends_with_it`.
