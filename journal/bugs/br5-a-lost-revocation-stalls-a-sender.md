# A revocation that a restore has lost can stall whoever had read it

Bug: BR5

Found by: the independent test of backups at `1804ba25`.

**How it shows.** Ben revokes a phone after the backup, and Ana reads that. After the restore, before anybody has revoked it again, he enrols another. Ana's device takes that one for an impostor, and her messages wait. They go if his first phone had connected before the enrolment. While the revocation is lost, her restart of their direct conversation also fails, saying that he has no device.

**Cause.** Her device believes no list that shows a revoked phone as valid, and nobody put the list right.

**Fix.** She gives the revocation back. See [the decision](../decisions/devices-give-revocations-back.md), and [YR2](yr2-a-revocation-whose-signer-is-lost-stays-lost.md) for where she cannot.

**Test.** `a_phone_that_enrols_in_the_place_of_a_lost_revocation_holds_up_nobody` plays the scene three times.
