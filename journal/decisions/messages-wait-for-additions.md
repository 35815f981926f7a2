# A message waits for the additions that were asked for before it

## The problem

Offline, make a group with Bram and write to him; then reconnect. The message took one round trip, and the addition three
(four with a lookup by name). So the message was logged for the epoch before Bram's, was shown as saved, and never reached him.
Every promise held by its letter, which is why no checker objected. Messages waited only for removals.

## Options

*Only the last was built.*

| Option | Why not |
|---|---|
| Send at once, and again to the newcomer | Members would need to remove duplicates, and the newcomer would see another order. |
| One queue for all messages and changes | An addition would wait for a 25 MiB upload, and a removal for any backlog. |
| **A message waits for every earlier addition and removal to end** | |

Each queued message already stored the id of the last wish before it, so the rule needs no new state, and holds across restarts and
while names are still being looked up. If the addition is refused, the message goes to those who are there, and the refusal is shown.
Holding it for ever would stop all of that sender's later messages for one mistyped name.

## What the rule brought with it

Add Bram, write to him, add Cleo. Additions run side by side, so both would go into one commit, and Cleo would now read a message
that was written before anyone asked for her. So an addition also waits for an earlier change if a message lies between the two.

## What it costs

A message that follows an addition is as late as that addition: for a new group of 8,000, half a minute or more. The apps say what it is
waiting for. The simulator's checker now fails a run in which a message is logged ahead of its sender's earlier addition, and its users
add people by name as well as devices by id. With the rule taken out, two of the simulator's six tests fail.
