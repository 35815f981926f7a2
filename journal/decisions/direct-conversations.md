# A direct conversation's id is a hash of its two people

## The problem

To write to one person, a user had to make and name a group. Two people soon had several, either could add a third, and a name proved nothing about who was there.

## One for two people

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Random ids, and devices keep the lowest | Each has messages by then. Replies, edits and deletions name records of one log, so two logs cannot be merged. |
| The relay maps a pair to a random id | It needs new replicated state, nothing can start offline, and members cannot check the map. |
| One id for the pair, for ever | A log cannot begin twice. Once both have lost their phones, nobody is left to seat either. |
| **A hash of the pair, and a generation** | |

One log takes the first Create. A device encrypts nothing until it has read its own first record, so the loser drops its keys, keeps its outbox and its messages' ids, and enters like any newcomer.
Waiting needed no new state, as the device just repeats its Create. That also tells it if the conversation ends first. It costs 118 Creates in the first ten minutes online, backing off to about one in 10 s.

The generation is in the clear at the id's end, complemented. So all generations share a shard, one lookup in an ordered map finds the latest, and a decline covers the pair. Hashing it in, as first planned, would have taken a probe for each.

The two people are the policy's admins. An admin's rights already end with her place, so a policy with one admin says that the other has left, even to a late joiner. No stored format of the relays changed.
The price is that each use of an admin's powers needs an exception: renaming, choosing a policy, and deleting another's message.

## Leaving

Leaving ends it for both. Otherwise the leaver could come back only when the other was online, and had added her. It takes all her devices with it: a lost tablet would else keep the conversation open, with her phone outside it.
A leave counts once it is logged, so she can start the next while the other is away. A request that its sender has ended stays a request, or he could start and end them without bound.

## Someone with no device

In a group, she reads only from her seating on. Here that would save a message which nobody can read, so it waits on the sender's device. A leader finds who can seat her by their Posts, and none is made,
so the device offers once on each connection. In the test, both people's waiting messages have arrived 1.5 s of virtual time after the sender comes back, where the leader's own search could take a minute.

## What went wrong

Random ids had been hiding something. A relay says "not yet" to a cursor beyond a log's end and "not a member" to one within it, so anybody could have counted two people's messages by bisection.
A Commit's `WRONG_EPOCH` and a Create's `GROUP_EXISTS` came before the checks on the sender too. We had foreseen only the last. The cursor's came to light because the in-memory relay did not answer a test's Follow, which sent us to read the gateway.

They had also let a device take any first record for its own. A backup from before the conversation, which started it again offline, went on with the wrong keys and accused the relay of the next commit. That record now has its creator's leaf key.

The scripted races all passed at once. Random mixes of starting, leaving and declining then failed in 8 of 150 seeds, each after a device had given up a start that another completed, or that was in flight.
It distrusted the real tree for not following from its own, waited for ever to make the next generation, or left without a sibling that had just been added. With those mended, 1,200 seeds pass.

## Left as it is

- The home region comes from the hash, so it may be neither person's. That adds up to one wide-area round trip to a message. It was not measured.
- An ended conversation stays in the list beside the next. A message that was queued for it fails visibly, and is not moved.
- A linked device that was never added waits until its owner shares her groups with it. Adding it unasked would trust the relay's choice of device list.
- Nothing reads ahead of a direct conversation's backlog.
