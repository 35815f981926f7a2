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

The generation is in the clear at the id's end, complemented. So all generations share a shard, and one lookup in an ordered map finds the latest. Hashing it in, as first planned, would have taken a probe for each.

The two people are the policy's admins. An admin's rights already end with her place, so a policy with one admin says that the other has left, even to a late joiner. No stored format of the relays changed.
The price is that each use of an admin's powers needs an exception: renaming, choosing a policy, and deleting another's message.

## Leaving

Leaving ends it for both. Otherwise the leaver could come back only when the other was online, and had added her. It takes all her devices with it: a lost tablet would else keep the conversation open, with her phone outside it.
A leave counts once it is logged, so she can start the next while the other is away. A request that its sender has ended stays a request, or he could start and end them without bound.

## Someone with no device

In a group, she reads only from her seating on. Here that would save a message which nobody can read, so it waits on the sender's device. The first version had the device volunteer to seat her on each connection. [The seating gate](seating-comes-before-sending.md) has made that needless: both people's waiting messages have still arrived 1.5 s of virtual time after the sender comes back.

## Blocks

The first version had every device leave when it saw a block, and remembered declines. [Today's rules](blocks-refuse-at-the-relay.md) forbid both.

| Option | Why not |
|---|---|
| The leader refuses his Posts, and the conversation stays | This was the first plan. But a refused message is replaced by a blank, which the leader cannot tell from a message and would refuse too. So his messages could only wait, and would all arrive after an unblock |
| Each device leaves when it sees the block | A captured relay could end a conversation by inventing one |
| **The device on which she blocks leaves, for all of hers, and the leader refuses his next Create** | |

That device may not have the conversation, so [the others now leave too, if she has signed the block](../bugs/dm2-a-block-left-the-conversation-open.md).

A Lookup says that he is blocked, so he makes no conversation that would only fail. He could learn that from a Claim already.

## What went wrong

Random ids had been hiding something. A relay says "not yet" to a cursor beyond a log's end and "not a member" to one within it, so anybody could have counted two people's messages by bisection.
A Commit's `WRONG_EPOCH` and a Create's `GROUP_EXISTS` came before the checks on the sender too. We had foreseen only the last. The cursor's came to light because the in-memory relay did not answer a test's Follow, which sent us to read the gateway.

They had also let a device take any first record for its own. A backup from before the conversation, which started it again offline, went on with the wrong keys and accused the relay of the next commit. That record now has its creator's leaf key.

The scripted races all passed at once. Random mixes of starting, leaving and declining then failed in 8 of 150 seeds, each after a device had given up a start that another completed, or that was in flight.
It distrusted the real tree for not following from its own, waited for ever to make the next generation, or left without a sibling that had just been added. The last is now ruled out by [a Removal that names the account](../bugs/bk5-a-decline-misses-a-device-that-is-due.md). After the port, 600 such seeds pass.

The simulator found one more. A device whose addition of the other person was refused left by itself, and did not repeat a Removal that was lost. Its sibling stayed in a conversation with nobody. Such a leave now goes the way of a decline, which is repeated.

## Left as it is

- The home region comes from the hash, so it may be neither person's. That adds up to one wide-area round trip to a message. It was not measured.
- An ended conversation stays in the list beside the next, under the same name. A message that was queued for it fails visibly, and is not moved.
- A device with no seat waits for one that has. If the only such device is lost, that lasts until it is revoked. Letting the waiting device start the next generation would give the pair two, each with queued messages.
- A linked device that was never added waits until its owner shares her groups with it.
- A declined stranger can start again until she blocks him, as with groups. His ended requests count against his quota.
