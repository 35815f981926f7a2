# The archive's simulation really loses a minority, at random instants

**Problem.** Counting holders would test the archive with its own arithmetic. So the simulation copies the
cluster in mid-fault, keeps only a bare majority's disks and the trimmed logs, and reads everything back with no
leader to repair it. The log is trimmed for all the moment that any one node calls a snapshot safe.

A seed has 1 to 40 nodes, with loss, duplication, pauses, crashes, one-way cuts, wipes, rollbacks, flipped bits,
full disks, clock jumps and changes of the node list. `make test` runs 60; `ARCHIVE_SEEDS=A..B` runs others.
The log is ideal and file writes are atomic, so neither Raft nor the real disk's syncs are tested here.

Seeds 1000 to 3999 checked 26,745 minority losses, across 13,311 wipes, 15,126 rollbacks, 11,435 corruptions and
4,342 changes of list, with 483,333 repairs and 293,069 recodings. None lost a record. Eight failed for the
second and third reasons below, and pass now.

## Bugs found
- Asked for an expired checkpoint, a node could say that there had never been one: the pointer that marked
  expiry lost its meaning when folded into an index page.
- A page could hold an empty record after one that was over its limit.
- The simulation itself panicked, and then elected nobody, when every node was down at once.
- Random bytes as a manifest, with a length of zero, divided by zero.

## Planted bugs
| Bug | Seeds of 60 that caught it |
|---|---|
| A snapshot is safe before its manifest | 60 |
| A read skips a run that is not at hand | 60 |
| No audit after a restore | 58 |
| The next generation is deleted as obsolete | 42 |
| No block checksums | 29 |
| The next node list is ignored | 19 |
| A manifest with one holder too few | 9 |
| A stale manifest is accepted | 3 |
| A holder answers before its sync | 1, and a scenario |
| A segment expires with its first record | **0**, nor any scenario; one was added |
