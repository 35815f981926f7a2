# A member with a storage limit does not answer for others' changes

Bug: SP4

Found by: the independent test of the fix of [VP1 and UW2](vp1-a-restored-phone-is-not-always-corrected.md).

Open: A member whose storage limit has taken a message tells a restored phone only of her own changes to it, unless she is an admin.

**How it shows.** The only member who connects after a restore has a storage limit, which has taken the old messages. She does not prove the asker's own changes, or say that an admin has deleted a message of hers. An admin did not tell of others' changes either.

**Cause.** A change's proof and a message's author are kept with the message, and the ledger has neither.

**Fix, for an admin.** She tells of each change that was tried, with who tried it, and the restored phone takes it only if that is the message's author.

**What is left.** The ledger could keep each proof, at about 100 bytes a change, and the author of every message that has gone. Neither would count towards the limit that the user has set. No attempt was made.

**Test.** `an_author_tells_of_changes_to_what_the_limit_has_taken`, and `audit/bugs/device/sp4_a_member_with_a_storage_limit_does_not_answer.py`, whose last two cases are expected to fail.
