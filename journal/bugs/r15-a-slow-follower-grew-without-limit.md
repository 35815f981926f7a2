# A follower with a slow archive grew in memory without limit

Bug: R15

Found by: the independent review of `48cb672` (stored history).

## How it showed

A follower whose workers were slow held 7 MB of unarchived records in memory, with a limit of 256 KiB, and went on growing for as long as messages came.

## The cause

Only a shard's leader applied `archive.backlog_mib`, and only to its own backlog. A follower applied every entry as it was committed, and queued each sealed tail until a worker had built its segment.

## The fix

The node now gives the cluster a credit of bytes for each shard: twice the limit, less the sealed tails that wait for a worker. Without credit, committed entries [stay in the log](../../crates/cluster/src/replica/ready.rs),
and are read back later. Raft goes on, so the node still votes and follows changes of membership. It falls behind as far as serving goes, and if it is elected it does not lead until it has been given all earlier entries.

Entries that wait for a snapshot to be decoded count too. At first they did not, so a restart read the whole log into memory: 8 MB, with the same limit.

Segments that are built and wait for a manifest do not count. The manifest is a later entry of the same log, so waiting for them would never end. The leader's limit bounds those.

## What it cost

Such a node's log grows on disk instead, and its devices move to other nodes. A node that replays a long log does so no faster than it builds the segments. No format has changed.

## Tests

`a_follower_with_a_slow_archive_holds_a_bounded_backlog` and `a_follower_that_restores_a_snapshot_holds_a_bounded_backlog_of_the_log_after_it`.
