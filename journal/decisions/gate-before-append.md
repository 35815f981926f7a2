# The gate runs before the append, on the leader's own tip

## The problem

A message encrypted just before a removal can reach the relay just after it. The removed member
holds the keys for it. If the relay stores it anywhere, "cannot decrypt, even with all relay data"
is false. By the load model 0.8% of sends to the largest group meet a removal.

## Options

1. **Append everything, and decide when applying.** The usual way to build on Raft, and the
   simplest. But the stale message is then on 40 disks, and in the archive's source, before anyone
   has refused it.
2. **Decide against applied state.** Wrong for one wide-area round trip after each removal, which
   is exactly when stale messages come. It also cannot pipeline one sender's messages.
3. **Decide against the tip**: applied state plus everything that this leader has proposed.

## The choice

The third. To keep it from becoming a second implementation, the tip is a copy of the group's state,
made when a leader first touches the group, and the leader runs the very `Group::apply` on it that
every replica will run later. There is no overlay to keep in step, and nothing to undo: losing the
leadership drops the copies.

That is sound only if nothing proposed is silently dropped. So the log promises that, between
telling the sequencer to lead and telling it to resign, it holds just what was proposed, in order;
and it says "lead" only once all of it has been applied.

A commit is validated on another thread, against the tree of a committed epoch, while messages keep
flowing. When the verdict comes back it goes through the same gate. One trap: lifetimes are judged at
the record's time, which is fixed only then. A key package that expired in between would pass the
relay and fail at every member, so the verdict carries the last moment at which it holds.

## What remains

A leader that has been cut off does not know that its successor has committed a removal, and for up
to an election timeout it still appends old-epoch messages to its own log. They are never committed,
acknowledged or served, and are overwritten when it rejoins, but the bytes were on a disk. No design
that appends before hearing from a majority avoids that without trusting clocks. [A lease now does](../bugs/a24-a-deposed-leader-writes-old-epoch-messages.md).
