# A suspended admin could remove people who had no device

Bug: G16

Found by: the independent test of membership at `414cbc76`.

**How it showed.** She removed the other admin, whose lost phone had been revoked.

**Cause.** The check looked at a Removal's devices, and not at its accounts.

**Fix.** A Removal that names any account is refused too.

**Test.** `a_suspended_person_removes_nobody_who_has_no_device`.
