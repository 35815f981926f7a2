# A backup brought back deleted messages, and the old words of edited ones

Bug: EH1, XF4

Found by: [the design of earlier history](../decisions/earlier-history.md#deletions).

Open: A restored backup shows deleted or outdated words until their author or an admin connects, and for good in a group that the new phone is not in. What she changed herself with 0.2.0, or deleted as an admin, needs another admin or that message's author.

**How it showed.** Ana makes a backup. Ben deletes one message, and edits a gate code (XF4). Ana loses her only phone. Her new one restores the backup, and shows the deleted message, and the old code with no mark.

**Cause.** The new phone has no key for those epochs, relays cannot tell a deletion from a message, and only her own devices were asked.

**Fix.** [The phone asks each group](../decisions/a-restored-phone-asks-its-groups.md), and authors and admins answer. A deleted message is erased, and a notice takes an edited one's place.

**What is left.** The old words are shown until one of those connects, which must be within the retention period, and nobody answers for a group that the new phone is not in. A change that 0.2.0 made has no proof, so in a direct conversation, or where she is the only admin, her own old words stay for good. [VP1](vp1-a-restored-phone-is-not-always-corrected.md) has the cases that were fixed later.

**Proof that this cannot be fixed.** Take two runs that differ only in whether Ben's last message before Ana's loss was that deletion or a reaction of the same padded length. Her backup is the same in both, and the relays hold only ciphertext for which her new phone has no key.
So until a member who read it speaks to that phone, it acts alike in both. If it hides the message, it hides one that nobody deleted, and a restore with no member in reach shows nothing. If not, it shows a deleted one. A phone with no seat in the group can be sent nothing there, so for it that time never ends.

That does not prove that the member must be the author or an admin. Any member could show the author's proof. The phone would need her device list to check it, and that was built only for its own account.

**Test.** `a_backup_does_not_bring_back_what_was_deleted_while_only_the_lost_phone_could_know`, the tests of `siblings::rechecks`, `a_correction_takes_old_words_and_a_later_copy_brings_the_new` on both stores, and `audit/bugs/device/eh1_xf4_a_backup_brings_back_old_words.py`.
