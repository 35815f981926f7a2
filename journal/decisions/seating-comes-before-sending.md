# The gate keeps a message out until whoever is due has a seat

## The problem

A message that was written after somebody had enrolled could be encrypted before she was seated, and she never got it ([WF1](../bugs/wf1-a-sender-wrote-before-it-seated.md)).
The cure must hold when the account is in another shard than the group, across a failover, and for a sender that has been connected for a week. No member may be able to hold up others' messages with it.
A group with a few places that stay vacant for months must not pay for each message. [The protocol](../../docs/protocol.md#seating-comes-before-sending) has the rules.

## Who decides

Only the last was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A sender whose roll has a vacant place asks before it encrypts | A round trip on every message, in nearly every large group. It also misses a new invitation whose old phone keeps its seat |
| It asks once for each connection | A long-running app would be told nothing |
| The leader logs a record that somebody is due, and senders wait when they read it | A sender may write before that record reaches it, so the gate must refuse anyway. It adds a stored type, and a record for each of 8,000 |
| **The leader refuses the message, and a Head gives early warning** | |

With nobody due, a message costs the leader a few comparisons and its sender nothing. The Head's hint spares a sender that connects from encrypting in vain, and tells a member who has nothing to send.
A sender that is already connected can still encrypt one flight before it is refused. That is never stored, and its numbers are taken once, whichever ciphertext comes.

## Bounding the wait

Due devices get tickets in order. An offer fixes the last ticket and the last message that it covers, and its turns carry only those people. Those turns alternate with the queue of other changes.

A sender gives up on a device only after its *own* two failures. Counting anybody's would let a member who wastes turns make others' messages pass a newcomer by. A lapsed lease does not count, as a slow phone's commit
still wins. A refused commit halves the batch, so that one bad package does not take 127 good ones with it.

## What the leader knows

An enrolment's last step, its first key packages, takes a mark in the order of [revocations](shards-acknowledge-revocations.md), and is confirmed once every shard has acknowledged that. One acknowledgement is in flight for each shard, so a crowd shares them.
The other choice was a barrier through every log before a message, which would put the cost on the common case. A new leader that is behind its shard's marks takes no message until it has caught up.

Visits to places are still made in slices. A message forces those that are queued for its own group. The latest epoch that seated anybody is found again from the places after a failover.

## On real relays

Three relays, a roster for one group, and everybody enrols while the clerk is offline. She then runs `send`. One run each, on a machine whose load was 50 to 150, so the times show little.

| Program | Workers | `send` took | Seating commits before the message | Got it |
|---|---|---|---|---|
| `f1688e7b` | 200 | 0.8 s | 0 | 0 |
| With the gate, a debug build | 200 | 3.8 s | 2 | 200 |
| The same | 1,000 | 6.8 s | 8 | Not read back |

## Wrong guesses

- **That a sender past half of its quota could be excused,** as it is from other chores. That is a silent miss for just the clerk who has been busiest. It now pays. A member who keeps making people due can therefore use up
  some of a sender's quota, a commit for each message, but that delays and loses nothing.
- **That visits could go by applied state.** A member can read a commit from a follower, and write in its epoch, before the leader's own thread has applied it. Visits now go by the tip.
- **That a recovered phone is due only once the old one has been removed.** It then had no list of groups to show while every member was away. The old phone's groups are visited too.

- **That two turns without a device show that the sender cannot seat it.** [Removals, a wrong clock and an earlier connection](../bugs/a-sender-gave-up-on-a-seat-too-soon.md) all made such turns.

## Left as it is

A sender is told [how many devices](../bugs/ka4-a-sender-is-not-told-when-a-confirmed-message.md), but not which, a message has passed by, in [the few cases](../../docs/reliability.md) in which it cannot seat them. A relay that hides a due device can do so, as it could always withhold a key package.
