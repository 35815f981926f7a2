# A device proves a rollback with the authenticated time of its last record

## The problem

With every relay restored from a backup, the cluster made an ordinary cold start. `admin wait` said that all was well, and a revoked device
connected again. A gateway took a cursor beyond the head for a sign that its own node was lagging, and told the device that it was up to date.

Only devices know better. But any member can claim any cursor, and a page that one hostile member can cause at will is soon ignored.

## Options

Only the last was built.

- **Compare the cursor with the head, after a barrier.** The barrier rules out lag, but not a lie. And it misses a group whose log has
  grown past the cursor again, which a member that was offline throughout can cause. The device would then skip real records in silence.
- **Page once several accounts agree.** The threshold is either too low for colluders or too high for a small federation.
- **Sign a receipt for each connection.** It adds nothing to records, but a device that connects, sends one message and leaves has a
  receipt from before that message.
- **Authenticate each record's time, and have the log remember when it had no leader.**

## The choice

Each leader begins with an entry, so every replica knows the interval between one leader's last entry and the next one's first. No
record of this log is dated inside it. A restore always changes the leader, so whatever was lost is dated inside one. The device sends the time of its last
record with its cursor, and any node can judge that alone, with no barrier: a node that lags knows of fewer intervals, and can only miss a loss.
It does not matter how far the log has grown since, or whether the group is known at all.

That is enough to warn the device, since a liar only fools itself. To page the operator the time must bear the shard's MAC, whose key its first leader
put in the log, so every backup has it. One device is then enough, and no number of liars is. The proof is logged, so it outlasts restarts until the operator acknowledges it.
It stops nothing.

It costs 9 bytes on every record, about 18 on each cursor in a Hello, one HMAC a record on the leader, and one entry for each election.

A warned device stops in that group. It could rejoin as after a gap, but the restored group may again hold members that it saw removed, and a relay
could then order such a return whenever it liked. Stopping also lets the group resume if the newer disks are found.

We also restored all five relays by six seconds under 500 messages a second from 1,500 devices. Every node reported all six shards as rolled back, and 1,045
cursors were refused. With the MAC check removed, the test of lying members fails, and with the intervals ignored, so do both tests of a restore.

## Limits

- A lost record dated in the same millisecond as the last one that survived is not noticed, nor one dated after the restart, which takes a majority of clocks set back.
- A loss that no device had read anything of is not noticed, such as the revocation of a device that is in no group.
- With all disks empty the key is gone. Devices are warned, and the operator has only a counter.
- A relay that hides a rollback on purpose is not caught by this.
