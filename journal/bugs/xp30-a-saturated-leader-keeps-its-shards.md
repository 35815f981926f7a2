# A leader whose thread is saturated keeps its shards

Bug: XP30

Found by: the worst morning on forty relays with edges, in the seconds of the peak alone.

**How it showed.** Two leaders each led three shards and fed three edges. Their node threads were about 90% busy, and each refused over 14,000 posts a second. Their region's excess p99 was 40 s, while 25 relays led nothing.

**Cause** (from counters and the code). A node gives up shards only if it is [slow](../../crates/cluster/src/slowness.rs), which takes four times its neighbours' lag and 100 ms more. But its rounds are bounded, and it refuses what does not fit.
That keeps the lag short: about 150 ms on those two, and 25 to 140 on other leaders. Requests that wait in its backlog count towards no lag, and the cluster is not told of refusals.

It showed again in [the peak with failures](../runs/the-peak-with-failures-again.md). Leaders of three to five shards refused 10,000 to 30,000 posts a second for up to 40 s, beside relays that led nothing.

**Fix.** The node tells the cluster how long requests wait for a first turn. If that is over 300 ms at 20 more heartbeats than not, the node is *saturated*, and gives one shard after another to the neighbour that leads fewest.
An heir must lead at least two fewer, and have under half of that wait. So nothing moves if all are busy, and a lone hot shard is not passed round. The heartbeat has no new word: the wait is part of its lag, and a saturated node says that it is slow.
It has its shards back 32 s after it was last saturated, and four times later at each relapse. A shard no longer moves to a better choice while a neighbour ahead of both is shunning work, as that undid the spreading.

The wait also counts in a relay's delay, so its devices and edges leave it.

**Measured** with the script of [XP34](xp34-one-thread-fills-at-the-peak.md). **Cost.** Each shard that moves has its senders repeat what was in flight, and more leaders mean more frames.

**Tests.** `a_leader_whose_thread_is_saturated_gives_up_a_shard`, which now gives the wait as well as the lags; `saturated_leaders_share_out_their_shards_only_among_neighbours_that_have_room`;
and `saturated_leaders_share_out_their_shards_and_sends_are_prompt_again_while_the_load_lasts`, with whole relays in the simulator.
