# Public trees live in history, not in the replicated state

*Sizes are calculated from the load model.*

## The problem

The leader needs a group's tree to validate a commit. Any node needs the tree *as of an earlier
epoch* for a device that was added while offline, up to 30 days ago. Harborline's 5.9 million seats
make about 3.5 GB of trees, against 0.2 GB for all that the gate needs.

## Options

- **Every node keeps every tree up to date.** Nothing to load, but each of 40 nodes holds 3.5 GB,
  applies all 290 commits a second, and writes those gigabytes into every snapshot. It still needs
  a way back to earlier epochs.
- **Store the tree with each Welcome.** Simple, but 3.5 MB for every join of the largest group.
- **Checkpoints in history, and replay.** One mechanism serves a new leader and a late joiner.

## The choice

The third. A commit brings a checkpoint when the commits since the last outweigh the tree, number
512, or span 12 hours, so checkpoints at most double the commits' bytes. Messages never need the
tree: a new leader takes them at once, and loads a tree only when someone asks to change that group.

The catch is expiry. A group that has been silent for a month has its only tree in the oldest
history. Rewriting it on a timer is not enough, since a cluster that was switched off, or a clock
that jumps, would expire it first. So expiry is bounded by the oldest checkpoint still needed, worked
out from the replicated state, and the leader writes silent groups' trees again to let it advance.
A late refresh costs disk, never a group.

One-time key packages are kept the same way, as a stream for each device; the state holds only the
range that is unclaimed. If they expire, claimers get the last resort.
