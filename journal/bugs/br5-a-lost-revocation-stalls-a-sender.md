# A revocation that a restore has lost can stall whoever had read it

Bug: BR5

Found by: the independent test of backups at `1804ba25`.

Open: If a restore loses a revocation, that person's next phone can stall senders who had read it.

**How it shows.** Ben revokes a phone after the backup, and Ana reads that. After the restore, before anybody has revoked it again, he enrols another. Ana's device takes that one for an impostor, and her messages wait. They go if his first phone had connected before the enrolment. While the revocation is lost, her restart of their direct conversation also fails, saying that he has no device.

**Likely cause.** Her copy of his device list is longer than the relays', and then differs from it.

**Test.** `a_phone_that_enrols_in_the_place_of_a_lost_revocation_holds_up_nobody` is expected to fail. Its scene once passed, on a busy machine, against 25 runs that showed the bug, so it is played up to three times. Why it passed is not known.
