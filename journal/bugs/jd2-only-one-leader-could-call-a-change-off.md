# A change that blocked only other leaders than shard 0's was never called off

Bug: JD2

Found by: the independent test of the record against every promise at `5af2dfa2`.

**How it showed.** Four nodes were joining three, and lost their links to all but shard 0's leader. In the other leaders' shards no file could be sent, and no message once the backlog was full.

**Cause.** Since [N166](n166-a-loss-during-a-change-stops-archiving.md), each node judged by its own links whether a change was blocked, but only the verdict of shard 0's leader had any effect.

**Fix.** Each leader judges the shards that it leads, and tells shard 0's. That ignores the word for a change's first 30 s, when it can only be about an earlier one.

**Cost.** One leader's links can call off a change. It takes a new datagram, in format 4.

**Test.** `a_change_is_called_off_if_it_blocks_only_another_leader_than_that_of_shard_0`.
