# One burst throttled a cluster with slow disks for good

Bug: N126

Found by: an independent check of the fix of N106, in the simulator.

**How it showed.** In the simulator, three nodes whose disks took about 300 ms for a write kept up with 120 messages a second. After one burst had made their heartbeats late, they logged under 50 a second for as long as the run lasted, with idle links and heartbeats of 3 ms.

**Cause.** The [limit for thin links](n106-a-surge-put-every-relay-out-of-touch.md) lets a shard have uncommitted what it has committed in 500 ms. If a commit takes longer than that, the window shrinks to its least, and each refusal prolongs the limit.

**Fix.** Once no heartbeat has taken 200 ms for 5 s, the window widens in proportion to that time, until refusals end or the link shows a queue again.

Ending the limit outright after such a time was tried first. After 5 s that put nodes on thin links out of touch more often, and after 20 s the backlog on slow disks brought the limit back.

**Cost.** None was seen in six simulated surges of two minutes on thin links. Where the round trip is 200 ms without any queue, the window does not widen.

**Test.** `one_burst_does_not_throttle_a_cluster_with_slow_disks_for_good` fails without the fix.

**Independent check.** By reading, the window is unchanged while heartbeats show a queue, and narrows again at the first that does. `flood-tide.toml` was run once more, with a debug build on a badly overloaded machine, and
[failed as behind](../../docs/reliability.md). It found no fork, and does not tell whether this fix had a part in that.
