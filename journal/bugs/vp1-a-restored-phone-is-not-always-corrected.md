# A restored phone is not always corrected

Bug: VP1, VP2, VP3, VP4, VP8

Found by: the independent test of the fix of [EH1](eh1-a-backup-brings-back-a-deleted-message.md).

Open: A restored backup keeps deleted or outdated words if they are its owner's own and no admin answers, if their author has changed phones, or if a device is linked meanwhile. A message that a notice has replaced does not show its later edits.

| | How it shows | Cause |
|---|---|---|
| VP1 | Her own deleted and edited messages come back, in a direct conversation or where she is the only admin | Only authors and admins answer, and her device was the lost one |
| VP2 | An author who has changed phones does not answer for a deletion | One that came in a parcel has no date in the ledger |
| VP3 | After the notice has replaced a message, a later edit of it is not shown until the backup is restored again. The notice is in no later backup | The edit finds no message. EH1's fix caused this |
| VP4 | If a device is linked and shared with before the author connects, she does not answer until she next writes there | Not traced |
| VP8 | That device keeps an edited message's old words | Only deletions are passed on, and a device that has not asked ignores answers |

**Fix.** None has been tried.

**Test.** `audit/bugs/device/vp1_vp2_vp3_a_restore_keeps_old_words.py` and `audit/bugs/device/vp4_vp8_a_link_after_a_restore_keeps_old_words.py`, expected to fail.
