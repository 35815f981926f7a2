# A relay with no neighbour was never ready again while people kept writing

Bug: C3
Found by: the independent test of the core at `414cbc76`

A relay that was alone in its region was stopped for a minute, under light traffic. It then stayed a steady second or two behind, and was not ready until everybody stopped writing.

**Cause.** A relay that is far behind is sent nothing until no shard is a second behind. But it fetches one shard from each peer in a round trip. If a round of the shards takes over a second, some shard is always a second behind.

**Fix.** A shard whose last fetch brought all that it asked for does not count as lagging. Its leader sends to it again, and its next turn closes the gap for good. A short or overdue answer ends that, so a thin link is spared as before.

**Test.** `many_shards::it_draws_level_while_every_shard_is_written_to`.
