# A restored phone asks its groups what has changed

## The problem

A backup knows nothing of what was deleted or edited after it, and the phone that restores it has no keys for those epochs. If her old phone is lost, only other members know ([EH1](../bugs/eh1-a-backup-brings-back-a-deleted-message.md)).
No member may be able to make it show words, or hide another's. It must be cheap among 8,000, and work where only admins post.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Show the relays which records are deletions | They would learn who regrets what, and could hide any message from a restored phone |
| Members give the missed epochs' secrets | Any new device of the account could then read the past, even one that the operator invited |
| Authors repeat their deletions and edits | Everybody would see them twice, and newcomers would get words from before their time |
| Any member answers for all | She could hide anybody's message |
| Ask in an ignorable payload | It needs the right to post, and writing accepts the group |
| **Ask *aside*. Authors answer for their own, and admins for all, with no words** | |

An aside is a new kind of plaintext under the purpose that answers for missed epochs have, so the gate takes it from any member. Relays need no change, and earlier releases read it as a blank.

## What it costs

The question is one number: the record from which the backup knows nothing. Each device looks in its ledger, at one page for 4,096 records. A page now dates each deletion, and each account's last edit. Dating each edit too made a flood of edits grow the page. It answers only if a message from before that record has changed since.
So a restore costs a group one message, and one more for each device of an admin, and of an author who has changed an older message. In the tests, a member who had changed only earlier or later messages sent nothing, and 700 deletions took two answers.
It was not run in a large group.

Questions that wait are answered together. A device gives a group four answers an hour at most, of under 6 KB each, so a member who keeps asking can spend little of anybody's quota. She can delay an honest answer by that hour.

Every member learns that somebody has restored a backup, and which earlier records were deleted or edited, even those from before she joined. An admin can say that an author deleted what she did not, but only to a restored phone, and could have deleted it anyway.

## Edits

An answer never has words. We first meant to apply an empty edit, but that would travel in the next backup as the message's true words, and would keep a sibling's real copy out. So a notice took the message's place, and the ledger kept out every older copy.

## The second design

Tests found [ten holes](../bugs/vp1-a-restored-phone-is-not-always-corrected.md) in that. They had three causes.

**A notice is no message,** so edits, files, parcels and backups all passed it by. Now the message stays, marked as *outdated* with the record of the edit that it lacks, and apps show it as the same gap. Any edit from that record on gives it words again.

**Only a change that was read as it came had a date.** A parcel now carries each deletion's. Where that is not known, the device's cursor is a bound, which costs at worst a needless answer. What 0.2.0 stored is dated by one pass over a group, at its first question.

**Nobody could speak for the lost phone.** Only the last option was built.

| Option | Why not |
|---|---|
| Take any member's word for the asker's own messages | The other party of a direct conversation could hide what she had written |
| Mark them as doubtful on that word | The old gate code would still be shown |
| Keep the MLS signature | It covers the edit's words, and the group's context |
| A tag under a secret that the backup holds | Her other devices lack that secret |
| **Each edit and deletion has its device's signature of the group, the message's record and its cursor** | |

A phone knows every key that its account has had, so it can check that alone. Every member has the proof, so only about 16 devices of a group answer, by a lot that their ids draw.

`598afa08` refuses a parcel with anything appended, and no device knows its sibling's release. So the messages that have dates, proofs or outdated words go twice: in full under a note that it passes over, and then in its own form.
