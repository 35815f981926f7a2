# A leader that never opened kept its shard

Bug: N50

Found by: a soak of the simulator with harsher faults; by whom is not recorded.

**How it showed.** In 2 of 4,000 simulations with `HAWSER_HARSH=wide,replace,calloff,tiny,lasting,pounce,finale`, a node's archive hung, and a shard was handed to it before it knew.
The shard then took nothing for as long as the fault lasted.

**Cause.** A node whose archive is far behind leaves entries in the log. A leader opens only once its application has taken them all, and only an open leader handed over. So the
[rule for a hung archive](r12-a-hung-archive-kept-its-shards.md) never applied to it.

**Fix.** A leader that waits only for its application may hand over too.

**Cost.** None. The shard can still stop for the 20 s that it takes to call the archive hung.

**Test.** `a_leader_whose_application_takes_no_entries_gives_way_without_having_opened` fails without the fix.
