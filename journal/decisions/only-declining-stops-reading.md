# Only declining stops reading, and only what is saved accepts

## The problem

A direct conversation could end in five ways, and four of them went through the code that declines a request, which gives up unread records and reports success at once. So [a block lost messages](../bugs/xd2-a-block-dropped-confirmed-messages.md), and [a leave with no seat was untrue](../bugs/xr8-a-leave-with-no-seat-ended-nothing.md). Consent had the opposite fault: it was given [before anything was written](../bugs/xr12-naming-a-person-started-or-accepted-a-conversation.md), or [for what was then refused](../bugs/yb6-a-refused-message-accepted-a-stranger.md).

The simulator had seen none of it. It excused a reader from a whole conversation if she had blocked, had left with no seat, or had any change refused there (KE6).

## The rule

Every ending but the user's `decline` is a `Leave` intent: a block, a leave with no seat, and a start whose addition was refused. A leave already goes ahead of a backlog, is repeated until the log has it, and reads up to its own record. A device whose peer has left still gives up its seat at once, as it has read all there can be.

The simulator now excuses only a phone on which the request was declined, and checks that a conversation which one phone has left is open on no other.

## A leave with no seat

| Option | Why not |
|---|---|
| Refuse it | A recovered phone could not leave until the other person had been online |
| Queue it until a seat comes | For a linked device none may come, and `devices share` would end the conversation weeks later |
| Let the relays end it on the account's word | Members could not check that, and a captured relay could end any conversation |
| **Queue it, and sign it among her answers** | |

Her seated devices treat that answer as they do a signed block. It is a `DECLINED` with the greatest epoch, which 0.2.0 stores and ignores.

## When writing accepts

| Option | Why not |
|---|---|
| Refuse before queuing what the known rules forbid | The rules of a paused request are unknown, and a stranger can change them after she last connected |
| Stay a request until it is saved | A request seats nobody and commits no addition, so her message could wait for ever |
| **A state between, `Answering`** | |

It is an ordinary group that makes no contacts. The price is that her other devices hear of the acceptance one round trip later, so the command line stays for that.

A conversation that has only been found is a blank group, the state that an offered seat begins in. A founded group that held its Create back was the first idea, but an offer would have found consent given there.

## What attacking the advice found

- *A block should end no conversation that began later.* We did not build that. A block that is in force while a conversation stays open is the false answer of [KA35](../bugs/ka35-block-said-that-he-could-not-write.md) again. What must not happen is that a block which was lifted ends one, and a device has the relays' list before it acts on another's block.
- *The leader could put off his messages while she has blocked him.* They would wait on his device, and for ever if her side is a paused request. So `block` says what is so instead.
- A leave yields to a later addition of the device. In a direct conversation it must not, or the seat that it waited for would undo it.

## What is left

A paused request is not ended by a block, as it reads nothing. A file that is still uploading fails when she blocks, with the messages behind it.
