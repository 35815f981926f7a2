# A revoked phone's proof can erase its owner's earlier messages

Bug: TH2

Found by: the independent reading of the fix of [VP1](vp1-a-restored-phone-is-not-always-corrected.md), which caused it. It was shown in the device's own tests, and not on real relays.

Open: With a member's help, the thief of a revoked phone can erase its owner's own earlier messages from a device of hers that is under 60 days old or has just restored a backup, and from that one's siblings' earlier history.

**Cause.** A proof counts from any device that the account has had, as the lost phone is always revoked by then. Nothing shows when it was signed.

**Fix, for others' messages.** A proof of an admin's deletion counted for anybody's message, whether or not she was an admin. A proof now counts only for her own.

**What is left.** A relay's signature of each record's time would date a proof. No attempt was made. VP1's fix stays, as that bug took only plain use, and this one takes a stolen key and a member.

**Test.** `a_revoked_phones_proof_erases_nobody_elses_message`. `a_revoked_phones_proof_erases_no_message_of_her_own` is expected to fail.
