# A tree that history has lost comes back from a member

## The problem

A group's public tree is [kept only in history](trees-in-history.md). If more than a minority of disks lose the segment
that holds its checkpoint, the leader cannot load it. Reading the code showed three consequences, and the tests in
`sequencer/tests/rules/lost_trees.rs` confirmed them:

- No commit can be judged, so the group can never remove anybody.
- A removal was logged as a departure only after the tree had loaded. So the group did not even halt, and the member
  that should have gone went on reading.
- Expiry waits for the oldest checkpoint that is still needed. This one could never be written again, so its whole shard's
  history grew for good.

## Options

None but the last was built.

- **Tell the operator, and give a command that ends the group.** It frees the disk, but destroys a group whose members
  are all well, and it needs a person.
- **Keep trees in the replicated state too.** That is the 3.5 GB that the earlier decision avoided.
- **Stop waiting for a checkpoint once it is some days past retention.** After a long stop, one failed read during the
  cold start would then destroy a sound tree.
- **Ask a member.** Every member holds the same public tree, so it was never data that cannot be replaced.

## The choice

Each commit's entry now carries the 32-byte hash of the new public state, and the replicated state keeps the latest. It
covers the group context, and through it the tree and the whole transcript, so a member cannot supply another tree, or an
earlier one. Once loads have failed for ten seconds, the leader sends `TreeWanted` to one online member at a time. The answer is an ordinary `Create`,
which already has a route, a size limit and a ration. The wait is there so that a brief outage of the archive does not
make every busy group upload its tree.

A removal that is overdue now halts the group whether or not the tree loads.

Expiry does not wait for a member. Each failed attempt to refresh a silent group's checkpoint is logged, and after twelve,
at least half an hour apart, the checkpoint stops holding history back. They are counted rather than timed, so a stopped
cluster or a leap of the clock gives up nothing, and they are in the log, so a change of leader forgets none. Refreshing begins
twelve hours before the checkpoint is due to expire, so a lost one delays expiry by about an hour.

With three real relays whose archives were all emptied, `hawser remove` succeeded with no operator.

## What is not recovered

Only the current epoch's tree comes back. A device that was added while offline, at an epoch that rested on the lost
checkpoint, waits until that expires and then rejoins, as it does for any other lost history.
