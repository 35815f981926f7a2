# A leader whose thread is saturated keeps its shards

Bug: XP30

Found by: the worst morning on forty relays with edges, in the seconds of the peak alone.

**How it showed.** Two leaders each led three shards and fed three edges. Their node threads were about 90% busy, and each refused over 14,000 posts a second. Their region's excess p99 was 40 s, while 25 relays led nothing.

**Cause** (from counters and the code). A node gives up shards only if it is [slow](../../crates/cluster/src/slowness.rs), which takes four times its neighbours' lag and 100 ms more. But its rounds are bounded, and it refuses what does not fit.
That keeps the lag short: about 150 ms on those two, and 25 to 140 on other leaders. Requests that wait in its backlog count towards no lag, and the cluster is not told of refusals.

**Not fixed.** A node that has refused requests for its thread for some seconds could tell the cluster, and hand over one shard at a time. That needs a second word in the heartbeat, for a node that has room, and a rule that keeps the shard from coming straight back.
The relays that led nothing were 56 to 86% busy, so a shard could saturate its heir. [Moving shards off congested relays has done harm before](../runs/the-peak-after-the-redesigns.md#c-and-d-two-cures-that-did-harm).

**Test.** `a_leader_whose_thread_is_saturated_gives_up_a_shard` is expected to fail. It gives simulated nodes those lags, and does not model the refusals.
