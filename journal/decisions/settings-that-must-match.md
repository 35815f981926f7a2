# Settings that must match are compared, and the one that may change takes its least value

**Problem.** Nodes with different `regions`, or different `cluster.nodes_per_leader`, started without a word.

**Regions** fix which shard is at home where, and never change. A checksum of them is in the peers' hello and in the data
directory, and a node that differs is refused, with the reason logged on both sides.

**`nodes_per_leader`** is a tuning that an operator changes one node at a time, so refusing would make that a cold start. It goes
in each beacon instead.

**A wrong guess.** We took the only harm to be two nodes passing a shard back and forth, and first built a rule against handing
over to a neighbour that disagrees. The test for it, nine nodes of which one differed, still failed: the cluster was never founded
at all. A cold start breaks ties between equal logs by the same order of preference, so each of two nodes waited for the other to
begin. A mistyped setting could have lain unseen until a power cut, and then kept the cluster down.

So nodes now go by the least value among themselves and their live peers. In a cold start all hear all, and agree. The least
means the most leaders, which costs frames but overloads nobody. The log, `admin status` and a ticket report the difference.

Putting the setting in the replicated list would rule out a difference altogether. It needs an order of its own and a first value
for founding, which is more than a tuning deserves.
