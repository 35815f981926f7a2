# Earlier history has positions of its own, and travels in parcels

**The problem.** A linked laptop and a recovered phone both began empty, there was no backup, and what was read on one device stayed unread on the other.
`0cac4d30` has nothing to port: it only weighed three designs on paper. It did name the two hard parts. Both stores only append, and a deletion that arrives before its message is dropped.
An earlier attempt, which was lost, failed its test on the second of those. It also listed conversations that had ended.

[Which history travels](history-carries-all-that-is-shown.md) and [how deletions are kept](every-deletion-is-kept.md) have since been decided anew.

None of the options that were passed over was built, so only the chosen design has figures.

## Where it is stored

| Option | Verdict |
|---|---|
| Append it, with a flag | Old messages follow new ones, and every count, alert and reader must know the flag. |
| Read no record until it has come | A lost file holds the group for ever, and a backup comes days later. |
| A second store beside the first | Search, replies, edits, files, the limit and erasure would each be written again, for both drivers. |
| **Keep the positions below 2^48 for it** | Chosen. |

An earlier entry's position is its group's number on this device times 2^32, plus its record. So parcels can come in any order, twice, and from several sources, and nothing is doubled.
A read mark is never below the floor, so nothing there is unread or alerts. A device takes only messages of epochs before its first, which it can never read itself, so nothing is overwritten.

An account's first device keeps no such room, and still counts from 1. Nor has a device that an earlier release set up, since positions never move. Both are told so when given a backup.
A first device is told by its invitation's serial. We first took that to be 0, and gave every device the room, which a test that reads after position 10 showed.
It is 1, but was 0 in release 0.1.0. So the second invitation of an account from then also passes for a first. A link, a recovery code or a third invitation does not.

History never makes a group. It goes only into one that the device has entered, and that is neither a request, nor ended, nor erased here. The price is that an ended conversation stays behind, and can only be exported.

## How it travels

| Option | Verdict |
|---|---|
| In each group, as an ignorable message | She may not post in an announcements group, and 8,000 devices would get it. |
| In the account's block list | Relays read that, and it holds no files. |
| **In a group of her own devices** | Chosen. No relay changes, and the outbox, uploads and the log already outlast crashes. |
| The new device asks for each parcel | Both must be running at once, and commands are not. |

That group is told by its id, and no app lists it. Anybody can make such an id, so a device leaves one that has another person in it.

The first design let the group's own encryption do. But the roll has members seat any new device of an account, so an operator who enrolled one during an upload would have read the past.
Each parcel is therefore also sealed by HPKE to the one device, under the X25519 form of its signature key. A key from the new device would have been cleaner, and would have cost the round trip in which both must be running.

A message or an amendment of the old epoch can be logged after the new device's seat, where neither the first pass nor the new device would have it. The old device sends those *stragglers* after all.

## When the sender is revoked

At first nothing was taken from a revoked device, as a thief could have made it up. But people link a phone and then revoke the old one, and [that lost all of the history](../runs/trying-to-break-earlier-history.md).

| Option | Verdict |
|---|---|
| Take whatever was logged before the revocation | A phone that is stolen a year later could plant history on a sleeping laptop. |
| Take it if the sender revoked itself | So can a thief, and it does not help if the new phone revokes the old. |
| The old phone awaits a receipt | Both must be running, and a script that links and then revokes would stop. |
| **Take what was logged in the taker's first seven days** | Chosen. She has just held both phones. It leaves [EH2](../bugs/eh2-late-history-goes-with-its-sender.md). |

Only a parcel that the channel's log has is taken, and that log takes no message between a device's revocation and its removal. So it was sent before. Comparing times instead would set two shards' clocks against each other, and could drop the last parcel.

Parcels are queued a few at a time, so a device's revocation of itself also waits for a turn in which it has queued none and has nothing else to do.

## Deletions

| The deletion was logged | What honours it |
|---|---|
| Before the parcel or backup was made, or was queued then | The parcel has only what is left of the message. |
| After the new device's seat | It keeps such deletions for good, and holds each against the sender when the message comes. |
| In between, and another of her devices has read it | A restore asks every sibling, which answers with its deleted messages when it next runs. |
| In between, and no other device is left | At first nothing did. [The phone now asks its groups](a-restored-phone-asks-its-groups.md). |

Edits and reactions that overtake their messages are kept likewise. An edit may be of a disappearing message, so its words go within the 30 days for which an unshown one lasts. Its message is then left out, and not shown with old words.
Any member can send amendments of empty records. Beyond 16,384 in a group, that group at first took no more history, as forgetting one could bring a message back. Now the ledger forgets only those who have sent most in a page of 4,096 records, and takes none of their messages there.

## Read marks and mutes

They merged by taking the greater record, [until spans replaced that](shown-is-not-read.md), and the later change. A device sends at most one message in 10 s, none while its last is queued, and none unless it has been linked.
A sibling's mark starts no lifetime, since the words may never have been on either screen. Earlier history counts as read only where it was taken in, so linking marks nothing as read on the old phone.

## Figures

100,000 messages of 12.9 MB as text, with lengths from a Pareto distribution, in one group. Three relays on loopback, the command line of a debug build, and 32 cores at a load of 200 to 230.
In each of three runs, the new device's export was the old one's byte for byte.

| Step | Seconds | Processor seconds |
|---|---|---|
| `devices link`, from its start until the relays have all | 2.4, 3.1, 3.3 | 1.0 to 1.6 |
| The new device's first `status` | 3.1, 3.7, 4.2 | about 2.1 |
| `backup`, of 15.4 MB | 0.9, 1.2, 1.4 | 0.9 to 1.0 |
| `restore` | 2.8, 3.1, 3.5 | 2.0 to 2.3 |

That is far inside the minute that was asked for, so parcels are not compressed, and nothing was tuned.

## In the simulator

In the scene `earlier_history`, four people link six phones while all write, edit, react and delete in two groups, one person is added and one removed, relays are killed, cut off and lose power, and phones die between writes.
Each new phone must then show its sponsor's earlier messages exactly, with none doubled, disappearing or unread, and no other phone may show any from before its seat.
In 9 of its first 40 seeds, a third phone said that an admin had deleted what its sender had deleted first. A parcel now has the last word on that, and 48 seeds pass.

## A stall that is not explained

One run of the browser's test of linking had not ended after 100 s, where it takes 30, and its output was lost. Repeats did not show it again.
We guessed that the new device had been added to the own channel before it had key packages, which fails and is tried again after a minute. That addition now waits for its seat in any group.
But the test with late key packages passes without that change too, as the standing order to share groups also covers the channel. So the guess is unproved.
