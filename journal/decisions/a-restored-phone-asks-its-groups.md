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

An answer never has words. We first meant to apply an empty edit, but that would travel in the next backup as the message's true words, and would keep a sibling's real copy out. So a notice takes the message's place, and the ledger keeps out every older copy. A newer one replaces the notice.
