# `raft` is pinned at 0.7.0, and three of its later fixes are made outside it

## The problem

0.7.0, of March 2023, is the latest release of `raft` on crates.io. Its repository, `tikv/raft-rs`, has had three fixes since that could matter here.
None bears on safety. Each was reproduced on one replica, fed by hand, and none has been seen on a running cluster.

| Pull request | The bug | Can it bite? | Reproduced | Guard |
|---|---|---|---|---|
| 530 | A campaign reads all committed, unapplied entries in one piece. | Narrowly. A replica stands only once it has applied everything, but a handover skips that check. A leader on its way out may pick a restarted node that is still replaying. | 49,999 entries were read at once, where a start reads 4,096 at a time. | Such a replica ignores the handover, and the leader tries again. |
| 557 | A late rejection moves a leader's probe below what the follower has matched. | By reading, no: it needs answers out of order, and a link keeps their order. It would cost entries sent twice. | With 10 matched, the next index was 5. | The next index is raised after each answer. |
| 589 | The buffer of unstable entries never shrinks. | Yes, a little: each shard keeps room for the headers of its largest burst. | It stayed large after a burst of 50,000. | It is shrunk to 1,024 after each `Ready`. |

530 also pages a second read, of the entries that a vote's answer shows to be committed. That is left alone. The commit index is saved with every
write, so those are only the entries that were in flight when the leader was lost.

## Options

- **A Git dependency, or a vendored copy.** Either brings years of unreleased changes, among them applying entries before they are durable, or a fork to keep.
- **Three small guards** in `replica/adapter.rs`, through the crate's public fields. Chosen.

The version is now exact, since the shards rely on those fields and on how `raft` uses them. `cargo update` must not change it unseen.

**Tests.** `a_handover_does_not_make_a_replaying_replica_read_its_whole_log_at_once`, `a_late_rejection_does_not_make_a_leader_probe_below_what_is_matched` and
`a_burst_of_entries_leaves_no_large_buffer`. Each fails without its guard.
