# Upgraded relays derived other history from their logs, and all exited

Bug: N242

Found by: `audit/promises/backlogs.py`, which upgraded relays only to get groups that release 0.1.0 had written.

**How it showed.** In four of eight upgrades all three relays exited at once: "segment 26 of shard 0 differs from the one the cluster stored: empty this node's data directory".
An operator who did so on every node would have lost everything.

**Cause.** A restarted relay applies the log after its snapshot again, rebuilds those segments, and compares them with their manifests. Applying a commit encodes an `EpochStart`,
which began with the sequencer's format number. That had risen from 9 to 10. So any commit that was archived, and later than the snapshot, stopped the node. The upgrade's tests did not meet one.

**Fix.** What replicas derive from a log keeps the released number. `EpochStart` is the only such item that has one: Welcomes and checkpoints are encoded before they are logged.

**Tests.** `an_epochs_item_has_the_version_that_the_first_release_derived`, and `backlogs.py sealed_commits` with `RELEASED` set.
