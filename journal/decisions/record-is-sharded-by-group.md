# The record is sharded by group as it is written

**Problem.** harbor-day.toml leaves 20 million events, and several times that at capacity. Recording must not make the clients late, and checking
must not need the whole record in memory beside the relays.

**Decision.** Nearly every promise is about one group. So each thread writes its own file with no lock, in 16 kB blocks that each hold one
of 256 shards of the groups, and the checker gives each core one shard at a time. Only `history`, which goes by device, has to
sort across shards; it makes several passes over a large record.

P7 is checked mainly by order, not by clock. A device reads one log, so it must never come to a message under old keys after it has
entered the epoch that removed someone. That holds on machines whose clocks disagree, and has no margin for a stale message to hide in.

**Measured,** on a model's record of harbor-day.toml (20.1 M events), on a 32-core machine with a load average near 40:

| | |
|---|---|
| Recording | 146 ns and 27 bytes an event |
| Checking | 0.6 s |
| `history`, to nowhere | 3.5 s |

`cargo run --release -p hawser-checker --example rehearse -- workloads/harbor-day.toml /tmp/rehearsal` repeats it.

**Built and removed** (87b9028): a running count of deliveries owed, kept by the recorders, to tell when the drain is complete. It needed a lock
for each acknowledgement and a special case for expired history, and totals can cancel. The load generator compares its devices' cursors instead, which
is simpler, and leaves the checker independent of the decision to stop.
