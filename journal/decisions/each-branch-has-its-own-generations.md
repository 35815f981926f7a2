# Each branch has its own generations

## The problem

A direct conversation's id is its two people and a generation. A rollback makes the relays forget generations that devices still hold, so [the next conversation took a used id](../bugs/rr1-a-lost-conversation-began-again-under-its-id.md), and confirmed messages were never read. No relay can tell a rollback from a power cut, so every cold start must be treated as one. And [a device with no signal](../bugs/br4-a-restored-cluster-refuses-an-offline-start.md) cannot know that there has been any.

## Which generations

There are 24 bits. These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Begin at the time of the cold start | A restored log goes on from its backup's time, and two restores of one image agree |
| Begin a random step above the last branch | It keeps the order, but at about 1,000 a step the numbers last 16,000 starts, which a relay that keeps crashing makes in a day |
| A random step for each pair, if its last conversation is from an earlier branch | Every group would have to store its branch |
| **Each [branch](a-record-names-its-branch.md) has one slot of 4 in every block of 16,384** | |

A cold start uses up nothing, and nothing new is stored. A branch never has its parent's slot, so one rollback with no cold start in the lost part cannot repeat an id. Any other two branches share a slot once in 4,096 times. A pair has about 4,000 conversations, or 2,000 after a restore, before it goes on one by one with no protection.

The price is that a new generation may be lower than a lost one. So a device trusts a lookup over a group that no relay has shown on this connection, and whichever generation goes on takes a frozen one's place.

## Moving a queue

A device encrypts nothing before its Create is saved. If that is refused and its generation never began, the refusal names the right one, and the outbox, intents and files go there with their ids. The old id stays as an alias, so tickets, `--once` keys and an open chat go on. If the other person began the conversation meanwhile, the queue joins that.

A generation that did begin, and has ended, moves nothing: her messages would start again what somebody had ended.

A device of 0.2.0 cannot move, which its Create shows. It may begin a lower generation until the relays know of a rollback or a restore.

## If an id is used again all the same

That takes a shared slot, a device of 0.2.0, or an upgrade that has not been finished. A device whose cursor in a direct conversation is refused as lost signs its leave, and stays frozen. The other person then sees the conversation end, and his next message begins one that she can read. That also ends a conversation of which only the last records were lost, where he would have gone on writing to nobody.

No offer can be the trigger, as we first thought: her cursor is beyond the new seat, so an offline device is never offered it.

## What is left

- What he wrote under such an id before her leave is logged is confirmed, and she never reads it. She has the alarm that the log was rolled back. Just after a cold start, a message that he sent within a second of her connecting still came first, and one sent after two seconds did not. She sends the leave once on each connection.
- A captured relay can have a device end a direct conversation, by saying that it is lost. She still reads it to its end at an honest one.
- Once all of a pair's conversations have ended, `@PERSON` shows the one with the highest generation, which may be the lost one.
