# A full disk is waited out, and the cluster takes what a majority has room for

**Problem.** Five relays on 120 MB each were sent ten attachments of 24 MiB and a few texts. Status said that all was well, and then
all five exited together, and again whenever a device with a queue connected. Nothing looked at free space. Every node holds an equal
share, so all fill at once. And an exit costs more here than elsewhere: a restarted node has no vote, so once a majority has exited,
the cluster waits for every node.

## Whose disk counts

| Rule (only the last was built) | Why not |
|---|---|
| Refuse when any node is full | One runaway log file on one machine stops two million devices |
| Each leader goes by its own disk | The same, for its shards; and it does not protect the followers |
| A verdict in the log | It needs a write to say that nothing can be written |
| **Every node reports to all, and each takes the level that a majority of voters has** | A full minority is then like a dead one, which the archive already handles |

The verdict is a pure function of the latest reports, with no hysteresis. Near the threshold it comes and goes as logs are trimmed, and
each time some messages get through. The alert looks back ten minutes for that reason.

A file is refused for good and a message only for now. A file that waited would hold up the texts behind it, and "files first" would
mean nothing. Commits are taken only while their group has a removal waiting, since routine rotations would use up the reserve over days.

## When there is no room at all

| Option (only the last was built) | Why not |
|---|---|
| Exit, and wait for room at the next start | It ends the crash loop, but a majority still needs a cold start |
| A ballast file, deleted in need | Whatever filled the disk takes that too |
| Treat it as a slow disk | The leader goes on sending, and the entries pile up in memory |
| **Repeat the write, and have the replicas drop Raft's messages meanwhile** | |

Dropping messages is always safe in Raft, so this adds no rule to the safety argument. The replicas also send no reports, which would
count them towards a quorum that they cannot join. A start used to write one record for the sake of its sync; it now only syncs, and so
works on a full disk. A snapshot that does not fit waits without holding up the jobs that free room.

## Measured

These are debug builds on a shared machine with a load of 17 to 45, so they show what happens, and not how fast.

| Run | Result |
|---|---|
| The five relays above, default settings, then 120 MB of texts | Seven files taken and three refused. Texts stopped with 29 MB free, of a reserve of 30. A removal went through. No relay exited or logged an error, and all 1,208 messages were saved once the disks were enlarged. |
| `scripts/fill-disks workloads/full-disks.toml`: 600 devices fill five disks; then one, and then all, have no free byte for 10 s | Every promise held over 35,942 sends. No relay exited. |
| The same again, with the seals described below | Every promise held over 35,941 sends. One removal took 38 s, where the first run's longest took 8; we did not trace it. |
| `workloads/ailments.toml --scale 10`: every write fails on a leader, and then on four of nine | Sends stalled for 1.04 and 1.86 s, against a goal of 3 |
| `hawser-sim soak --small-disks --seeds 6000 --from 100000` | None failed. In 4,318 a log waited for room. |

## Full disks and the budget for redundancy

Once [redundancy had a budget](redundancy-within-a-budget.md), 4 of the 6,000 seeds from 200000 lost acknowledged history. The budget
is that of the fullest disk, so one disk in its reserve made it zero. Nodes that were merely full, or down for a moment, were then counted
as part of the minority. They came back with their votes, a true minority was emptied before the repair, and the segment was gone. Since
`e607bb0` only nodes that are presumed lost are counted so, and the reserve pays for the others' absence.

**That left one case, which [has since been closed](../bugs/r1-cut-off-nodes-were-written-off.md).** At `e607bb0`, 1 of the 12,000 seeds from 200000 fails (207551). Three of nine nodes are cut off for
longer than `presume_lost_s`, which is 2 there, while every disk is short of room. Redundancy is given up for them, as the budget intends.
They return, and a second later four others are emptied. Only a minority of disks was lost, so the checker is right that this breaks the
promise as written. Closing it means refusing messages, rather than giving up redundancy, until the operator declares the nodes dead.

## Wrong guesses

- **Unarchived records must count as written, and that was all.** They must, or one burst overshoots a small reserve. But under load
  the cluster then refused messages with 40 of 67 MB free, as 23 MB waited in tails that would not be sealed for an hour. Now running short seals them.
- **A node that cannot catch up has a blocked log.** After a restart it may be waiting for room for a snapshot instead, and it said only
  "catching up". It now says that its disk is full.
- **A hundredth of the disk is a harmless default.** On a workstation with 7 of 250 GB free, it refused the tests' files. Tests and the demo set a small reserve.

The harness's `full_disk` fault used to require that the relay exit. It now requires that it stay up, and does not restart it.
