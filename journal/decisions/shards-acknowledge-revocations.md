# A revocation is confirmed once every shard has acknowledged it

## The problem

A revocation is in the log of its account's shard, and a group is in another's. Every node applies every log, but each at its own pace.
A revocation was confirmed once the device's groups had halted. A leader that had yet to apply it could then add the device to a further group,
where it read messages that were sent after the confirmation. A review found this by reading, and the tests in `crates/sequencer/tests/rules/lag.rs` reproduce it.
One shard is enough: a commit can be proposed after the revocation is proposed, and before it is applied.

## Options

These were weighed on paper, and only the last was built.

| | Cost | Why not |
|---|---|---|
| The group's leader asks the account's leader before each addition | A round trip between regions in every join | Joins are common, and revocations rare. The answer is also stale when it arrives. |
| Every shard's log lists every ended device | The set of ended devices, once for each shard | It grows for ever. |
| Leaders acknowledge by a message | No entries | The next leader may lag, and has promised nothing. |
| **Each shard's log records how far its leader has applied each shard's endings** | One small entry in each shard, for each batch of endings | Chosen |

## Why it holds

The node that confirms has applied every shard's acknowledgement, and so every addition that came before one. It waits until those groups have logged the revocation too.
After an acknowledgement, the leader that made it refuses the device. A later leader has applied the whole log, so it can tell that its own copy of the account's shard
is behind, and until it has caught up it adds no device of that shard. No other join ever waits.

For a device that is already a member, the group's own log decides: once that holds the revocation, no commit may rely on the device.

An ending's mark is its time and then its serial number. With a serial number alone, a [rollback](devices-prove-rollbacks.md) of the account's shard would leave other shards
waiting for endings that no longer exist, and would let new ones pass as acknowledged.

## The price

A confirmation now needs a leader in every shard, where it needed one only in the device's own groups. While a shard has none, the revocation still takes effect
wherever it is applied, but is not confirmed. Acknowledgements are proposed together with the halts, so they add no further round of commits.
