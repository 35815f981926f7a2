# A rename that was in flight under 0.1.0 was reported as failed, and sent all the same

Bug: B4

Found by: the independent test of upgrades at `414cbc76`.

**Cause.** The upgrade made the queued name a blank, but kept its ciphertext, which was then posted as that blank.

**Fix.** The ciphertext goes too.

**Test.** `a_name_that_the_last_release_had_encrypted_is_not_sent_as_its_blank`.
