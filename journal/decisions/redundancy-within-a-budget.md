# Redundancy is bought only with space that is there, and the dead count as part of the minority

The second half of that [no longer holds](../bugs/r1-cut-off-nodes-were-written-off.md) for nodes that are still listed.

## The problem

The cluster survived the loss of 19 of 40, and then the guide's remedy destroyed it. Every rule counted "a minority" on top of the nodes that were already
dead, whatever that cost. And one rule counted live holders where another counted the dead too, so a change could wait for recoding that never began.
From the archive's test world on `e5c4575`, scaled to 2.44 TB on a disk of 4:

| Dead of 40 | `replace` all | `remove` all | `declare-dead` | `replace` or `remove` one | Left alone, each new byte costs |
|---|---|---|---|---|---|
| 14 | 7.8 TB | 10.2 TB | 3.9 TB | never ends | 3.1 times as much |
| 19 | 38.7 TB | 38.7 TB | 4.9 TB | not tried | 16.2 times as much |

On seven real relays at `fc2001a`, `add` with two dead and `replace` with three had not finished after three minutes.

## From first principles

A node holds 1/k of history, and h holders can lose h - k. A list of n goes on after losing f = (n - 1) / 2. With d nodes down there are two things
that "any minority" can mean:

- **Including the d.** That needs k to be at most a majority, whatever d is. It costs nothing extra, and history lasts as long as the quorum.
- **On top of the d.** That needs k <= n - d - f. It matters only if the d come back and f others are lost before they have caught up. It costs up to 16 times the disk.

| Option | Why not |
|---|---|
| Always the second (`fc2001a`) | The table above |
| Always the first (not built) | A partition of ten seconds would weaken what is written during it, though that costs next to nothing to protect. The chaos test demands the second. |
| The second for an hour, then the first (not built) | An hour is too long for a full cluster, and gives up the promise for nothing on an empty one |
| **The second while it fits; otherwise the smallest k that fits, and at least the first** | |

[`redundancy.rs`](../../crates/archive/src/planning/redundancy.rs) is that rule. "Fits" means four fifths of the space that history has on the smallest disk. k never rises above what a whole
list would use or history already has, so a cluster that is merely full refuses writes and gives up nothing.

After 19 are declared dead, a majority is 11, and 39 TB / 11 does not fit. That is the one case in which history cannot last as long as the quorum. It gets k = 13, and
status and an alert say that 8 more may be lost. Refusing to declare them would not add a fragment, and would leave writes one loss from stopping.

## When the votes may change

At once, if history outlasts any minority of the next list. Otherwise the joiners must hold their share, and a node that has been down for a minute counts as part of the
minority. The minute keeps a restart from deciding a change, or from having all history recoded for its absence.

Lost nodes may also lose their votes before any recoding, since that takes away no fragment. We first meant to wait for the recoding if it could be afforded. That made
completion depend on free space, and would have left Harborline without a spare voter for a day. The command still waits for it.

`bea6c5d` did not wait for the joiners. No test failed, but take seven nodes with three cut off, and add two: the four that hold the newest segments become a minority
while the joiners are still empty. Waiting costs one rebuild for each command, so replacing a region one node at a time takes days, and all at once takes hours.

## Measured

`losses.rs` keeps a month of history in 30 segments, with traffic and expiry, on disks of the guide's proportions. It loses 1% of datagrams, changes leaders and restarts nodes.
After each step it really takes away as many nodes as history should outlast, and reads everything. [The guide](../../docs/operations.md#after-a-loss) has the figures for 14 and 19 dead.

The whole table is 5,624 cases. With `ARCHIVE_SEED=420000` no disk passed 3.34 TB and every read succeeded. Nineteen were refused, all rightly: to remove a running node would have left no majority.
Three failed the last check, as the nodes reported too few spare nodes. The test world's log is trimmed at once, so a restarted node repeated its arrival every second, and each time the others restored a snapshot
and could vouch for nothing. The test now stops trimming before it reads that figure, and with the same seed all pass.

A segment there is a day's traffic, so peaks are higher than a real cluster's, in which it is a two-millionth of history.

`LOSSES=1 scripts/operate` kills four of nine real relays, replaces them, and kills and removes four more, under 1,000 sends a second from 5,000 devices. Every promise held, and no send
waited more than 1.1 s (one run of a debug build, on a machine with a load of 45 on 32 cores). An earlier run at a load of 119 held too, with waits of up to 4.3 s.

## Wrong guesses, and what the table found

- **That one threshold would do.** With 22 nodes and 9 dead, history sat within 1% of the budget. Free space flickered across it, so k went back and forth between 7 and 8, and the promise
  was neither kept nor reported as given up. Recoding for more redundancy now needs a sixteenth of the budget to spare.
- **That a segment is too small to count.** The budget was compared with what was stored, and with 19 dead one whole copy filled the disk. It now counts what is being placed, and counts
  it twice: in 4 cases of 5,624 a lost answer had a fragment written again beside itself.
- **That an old cluster is the hard case.** One that loses a region on its first day spends its whole budget on k = 5, and then has to take that back as history grows. It gives back the most costly
  segments first.
- **That any node which cannot take a fragment may count as lost.** `bea6c5d` lost acknowledged history in 4 of 6,000 seeds of `hawser-sim soak --small-disks`. One disk in its reserve made the budget
  zero. A node that was only full, or down for seconds, was then counted in the minority, came back with its vote, and a whole minority was lost before its repair. We had seen that this could happen, and thought it too unlikely.
  Since `e607bb0` only a node that is presumed lost counts so, and redundancy for a shorter absence may use the reserve. A segment too large for the reserve is excepted, which in practice means those of the scaled table.
- The forecast took half of an even list for a majority.

## What it costs

- Over the budget, a segment that is written while many nodes have been cut off for over a minute outlasts only a minority that includes them, until they have caught up.
- A node that runs but stays full is never presumed lost. If the list is already short of space, allowing for it takes the others past the budget, until it is mended or writes are refused.
- The smallest disk decides for all, unless it is so full that it takes no fragments.
- Where k is as large as a majority, every usable node must sync each new segment, so one slow node delays a seal or a file by 10 s before it is planned around.
