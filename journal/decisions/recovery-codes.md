# A recovery code is a numbered invitation, whose device revokes the others

**The problem.** A person who lost her only phone needed the operator twice: to revoke it, and to invite another. Until then its finder read all her groups.

## What the code is

| Option, weighed on paper | Why not |
|---|---|
| A listed device that never connects, as [first planned](accounts-are-device-lists.md#room-for-what-comes-next) | What it links shares its grant, and a group cannot tell that from what a revoked phone makes. |
| A code that her own phone makes | The same. |
| **An invitation of the authority's, with a serial and a flag** | Chosen. It works once, and only the operator can make the next. |

Grants of release 0.1.0 have neither field, and are signed as before. Their signed dates could have served as serials at no cost in bytes, but every old phone that was later than a group's leaf would then have been due there.

**Serials.** With a plain counter, inviting a tablet would silently spend the code in her drawer. So a code is numbered 1,024 ahead, and invitations count on below it.
Once it is cancelled they count above it, so that the next device spends it.

## Ending the old phone

We first had the new phone simply revoke the others. But the old phone is told of the new one at once, so a thief's script could revoke it first, and the code would be spent.
Ending them all in the enrolment's own entry would need a new kind of evidence in every group. Instead the list takes nothing that an earlier device signs after that entry, and ordinary revocations follow.
The new phone stocks no key package until they are done, so it never shares a group with a device that could remove it. If it is switched off in between, the old one reads on until it is back.

## What reviewing the roll found

The roll's design was read for attacks before it was built, and its code afterwards. These would have broken its goals:

| On paper | Cure |
|---|---|
| A person who is being removed revokes her phone first, keeps her place, and comes back with her code | A removal is done only when the place has gone |
| A removal by device, or an off-boarding of someone with no device, leaves the place | A place ends with its last leaf unless a revocation is shown, and a closure strikes it |
| An invitation that was never used is good to a captured relay for ever | It is due for 30 days past its expiry. This only narrows it |
| An entry with no handle is a future reader that no app can show | A reservation carries a grant |
| In a quiet group, the first commit after the upgrade is the lost phone's removal, under the old rules | That commit already keeps the place |
| A new phone knows nobody, so its groups arrive as requests, of which 32 are joined | They count as a contact's |

In the code, a committer that may remove anybody checked no revocation, so a relay could save a place with one that it had made up.
And a last device that revoked itself kept its place, which left its groups without the successor that release 0.1.0 gave them. That now counts as leaving.
A device also asks for the removal of a revoked sibling, and that ended the place if it was revoked next, as in every recovery. Twenty timings did not show it, since a leader drops the request once it knows of the revocation.
It took a request that came first. Removing another device of one's own now ends no place.

The simulator's scene of a crowd that enrols during a storm of rotations has 150 people, and has also passed with 600. With 2,000 it was stopped when it had taken 12 GB of memory, so that size is untested.
