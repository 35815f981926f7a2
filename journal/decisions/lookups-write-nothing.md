# Lookups write nothing, and a join is a Claim and a commit

## The problem

[Attested lists](a-majority-attests-device-lists.md) took a join on `harbor-day` from 371 to 880 ms. An addition waited for its Claim, then for a Lookup, then for a Turn, and then for its commit.
The Lookup went to every node, and each had a mark committed in every log before it signed, on the thread that applies the logs. The web app made one for each display name.

## What was built, and what each step gave

These are from `hawser-sim changes`, with one seed: 300 messages and 8 changes a second, and regions 70, 80 and 150 ms apart. Each row adds one commit to the row above.
Every entry still waited a round for confirmation. The times are virtual, so a repeat gives the same figures.

| | Join p50, 9 / 40 nodes | Longest removal, 9 / 40 | Lookup p50, 9 / 40 |
|---|---|---|---|
| Before | 984 / 1,079 ms | 537 / 542 ms | 520 / 536 ms |
| ReadIndex for marks | 742 / 715 | 527 / 532 | 249 / 247 |
| Nodes attest as they apply the Claim | 486 / 518 | 534 / 536 | |
| A small commit goes ahead of its Ask | 458 / 523 | 358 / 359 | |

| Frames a second between forty nodes | Marks | ReadIndex |
|---|---|---|
| No Lookups | 67,200 | |
| Ten a second, by handle | 249,200 | 69,400 |
| Ten a second of nobody, which read all shards at one node | 116,000 | 79,400 |

A name was one Lookup that every node signed. Now 32 are one that nobody signs. That and the signing on workers were not timed, as the simulator charges no time for a signature.

## Reading

| Option | Verdict |
|---|---|
| The leader's confirmed index alone | Weaker than a mark, which came after all that its node had logged. A captured leader could name an old index, and a follower would attest a list whose revocation it had logged |
| Each signer waits only for its own log's end, as two majorities intersect | It needs no frames. But on an odd list the intersection may be one captured follower, which marks withstood |
| Read one shard, as every log acknowledges every revocation | That shard's captured leader could then hide the other shards' revocations |
| **The greater of the leader's confirmed index and the reader's own end** | |

A Lookup reads only its handle's shard, so a shard without a leader no longer stops the others' additions. A name that the node does not know reads all, since it may select a handle of another.
Reads of all shards by all nodes would cost about as many frames as marks did. So they are lazy: they ride on frames that leave anyway, and a busy shard's next commit confirms them.

## Attesting at the Claim

An ordinary Lookup by device id, sent beside the Claim, would have needed no new entry. By arithmetic its median is 60 ms later, as each signer must still go to the leader and back.
The entry holds the nonce, so it is later than the question, which is all that a mark showed. The statement is the one that a Lookup by handle gets, so there is no second kind to get wrong.
A node signs only a list of the shard whose log had the entry. Otherwise one shard's captured leader could have nodes that lag in another sign its old lists.

## The commit ahead of its Ask

The first plan was to send the commit alone, and ask after `QUEUED`. But a removal would then be lost if its asker vanished, and a busy group would pay a round trip more. So the Ask follows at once.

Three things went wrong with that.

- **Rotations went first too.** Forty at once then made more than the 60 uploads that their test allows. Only a rotation that a message waits for still does.
- **A refused commit queued its sender for a turn of its own,** which the Ask could not lower, so such a crowd would never have been folded. It now queues for a proposal.
- **An Ask that was handled after its commit had been applied** would have brought a Turn for nothing, and a backoff for giving it back. It now names the commit's epoch.

Several tests had staged "the change does not get through" by losing Asks. They now lose commits too.
