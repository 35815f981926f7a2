# A group's name is part of its state

## The problem

A name was a [signed message](names-are-signed.md). Nothing ordered two of them by what their authors had seen, so one that was held up undid a later one
([N176](../bugs/n176-a-queued-name-undid-a-later-one.md)). And nothing showed which was the latest, so a device that had missed one could learn it only from its author
([N152](../bugs/n152-a-restored-device-kept-an-old-name.md)). The repeats and withdrawals that narrowed those two were behind N184, N193, N194 and N197.

## Options

*Only the last was built.*

| Option | Why not |
|---|---|
| Each name cites the one before | Members that have missed one disagree about all that follow. |
| Digests in an extension of their own | Every leaf must list a new extension, and no existing leaf does. |
| Digests as fields of `Policy` | Relays and devices store that type, and a program that sets a whole policy would erase the name. |
| **Digests after the Policy, in the same extension** | |

## The rules

- The group context holds a salted digest of the name, and one of the topic. A rename is a wish, and is [ordered like any other](wishes-have-positions.md).
- A commit that only renames closes no window, and does not count as a change of policy. An admin's successor must keep the digests.
- The text goes in that commit, under a keystream from the epoch that it ends, so a renamer that vanishes leaves no group nameless. A member that the same commit removed could
  read it, so no commit does both. A rename also waits for earlier removals and revocations, and fails with them, as a message does.
- Anybody may supply a text, since the digest proves it. A commit says if its author lacks one. Members then repeat it after a random wait, unless another has.

We had meant to repeat after every addition and rejoin. But a Welcome is now always right unless its author lacks the text, and a device that rejoins knows whether it does.
So an ordinary addition or rejoin costs no message. The test with 40 members online allows five repeats for one that lacks the name, and none otherwise.

## Groups from release 0.1.0

They have no digest until they are renamed. We thought of having an admin's next commit add one, but an admin whose device had missed a name would then force the old one on everybody.
So the signed form is still read, in old logs and Welcomes, and passed on. Until such a group is renamed, a device that missed one of its old renames keeps the name before it.
A name that was queued as a message becomes a wish when the device is loaded, and a blank keeps its number.

## Costs

- Relays see when a name or a topic changes, though not its length.
- A rename costs a commit, and a message that is written after it can arrive first.
- Where only admins may post, only they can repeat a text.
- The code is no smaller. The withdrawal of queued names and the three kinds of repeat went, but the signed form had to stay.

## Tests

`labels::` has both bugs' tests, which now pass. Those that lost or held up a name's Post now do that to its Commit, and count refused wishes as failures. The one in which the renamer goes offline
lets the rename finish first, as it no longer leaves in one request. A newcomer that is given a false name now shows none, where it showed that as not verified.
A name and a topic that are set together are one wish, so the browser test expects one failure that names both.
