# A restored phone was not always corrected

Bug: VP1, VP2, VP3, VP4, VP8, UW10, UW2, UW3, UW4, UW5, SP8, SP3, SP5

Found by: two independent tests of the fix of [EH1](eh1-a-backup-brings-back-a-deleted-message.md), which caused VP3, UW10 and UW4. A third, of this fix, found the last three.

| | How it showed | Cause |
|---|---|---|
| VP1 | Her own deleted and edited messages came back, in a direct conversation or where she is the only admin | Only authors and admins answered, and her device was the lost one |
| VP2 | An author who had changed phones did not answer for a deletion | One that came in a parcel had no date in the ledger |
| UW2 | Nor did one whose storage limit had taken the message | An answer was made only from messages |
| UW3 | Nor did anybody, for a change that 0.2.0 had read | It had no date either |
| UW5 | An author did not tell that an admin had deleted her message | She looked only for her own deletions |
| VP4 | If a device was linked before the author connected, she did not answer until she next wrote | An answer waited for the new member to be looked up, which is done only once something is queued |
| VP3 | After the notice had replaced a message, a later edit was not shown. The notice was in no later backup | A notice is no message |
| UW10 | A corrected caption took its file | The same |
| VP8 | A linked device kept an edited message's old words | The same, so nothing was passed on. And a device that had not asked ignored answers |
| UW4 | The bindings gave no event for a correction | It changed only positions that every reader had passed |
| SP8 | Her own edit that had waited offline corrected nothing | Its proof had the cursor at which it was queued, which was before the backup's edit. It is now signed as it is first encrypted |
| SP3 | A device that restored, shared and was revoked before it had a seat never asked | Only backups carried open questions. Parcels now do too |
| SP5 | `edit`, `delete` and `react` denied that an outdated message was there | They looked for its words |

**Fix.** [Three rules](../decisions/a-restored-phone-asks-its-groups.md#the-second-design): a message whose words are outdated stays a message, the ledger dates every change however it was learnt, and a change carries its device's proof.
An aside no longer waits for lookups, a new device takes any answer, and each correction appends an entry that names its message. [SP4](sp4-a-member-with-a-storage-limit-does-not-answer.md) is left.

**Cost.** An edit or a deletion is 90 bytes longer, on the wire and in each store. The proofs brought [TH2](th2-a-revoked-phones-proof-erases-her-own-messages.md).

**Test.** Those of `siblings::rechecks`, and on both stores `an_outdated_message_travels_and_takes_later_changes`, `changes_that_came_in_a_parcel_keep_their_dates` and `an_author_tells_of_changes_to_what_the_limit_has_taken`. Each bug has its script in `audit/bugs/device`.
