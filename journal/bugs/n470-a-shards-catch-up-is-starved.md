# One shard's catch-up is starved on a thin link

Bug: N470

Found by: a test that had passed by its seed, when changes to elections altered what that seed does.

Open: If a region returns over links that carry less than the log's own rate, losing a second region stops writes until the first has caught up, which can take over a minute; nothing is lost.

**How it shows.** The scene fails with 3 of the seeds from 81 to 96. With the changes to elections switched off, an earlier build failed 2 of 6.

**Cause.** With seed 81, shard 1's importer got about 40 KB/s of a link of 420, and its requests stayed at 8 to 50 KB. Another was [fetching everything twice](n611-a-late-answer-doubled-every-fetch.md), which is fixed, but 2 of seeds 81 to 86 still fail.
With seed 82 the link then carried new entries at 94% of its rate, and the shards had about equal shares. Yet after the minute the region lacked 56 s of the link's time, and the test allows 62.
We infer that a shard which has caught up then takes part of the link for new entries, and so delays the last.

**Tried.** Letting shards without a vote fetch first changed nothing. With only those fetching, 6 of 24 seeds failed.
We had guessed that windows which are only multiplied never come to equal shares. Adding 2 KB at each answer failed 1 of 20 seeds before that fix, against 4, but 2 of 6 after it.
Sending a new follower nothing until it has answered failed 4 of 40, and with 2 or 4 KB added as well, 4 of 23. No gain was clear, and none was kept.

**Narrowed.** While a node does not serve, its request to another region now takes two heartbeats, so that the link idles less, and its window gains 4 KB at each answer. The cost is up to 200 ms of queueing on that link, and not 100. Of seeds 81 to 120, these failed:

| Added at each answer | One heartbeat | Two | Three |
|---|---|---|---|
| Nothing | 8 | 5 | |
| 4 KB | 3 | 1 | 2 |
| 8 KB | 3 | | |
| 16 KB | 5 | | |

Having a shard that is nearly level give way to the one that is furthest behind failed with all of 20 seeds, as it then starved in its turn.

**Tried.** There were two causes left.

- Nothing bounded the region's backlog. [We slowed writes for it](../decisions/writes-slow-down-for-a-thin-region.md). With that alone, 2 of 140 seeds failed.
- A trace of those showed why a shard starved. An importer whose smallest requests were late took that delay for none of its own making, and allowed itself 200 ms more. The delay was the other importers' queue. Two had so raised their
  targets, and had windows of 75 to 110 KB against the third's 25. All requests to another region now have one target, which grows only with the election timeout. Raising every starved importer's target instead failed 8 of 56 seeds.

With both, none of the seeds from 81 to 399 failed. With the equal targets alone, 10 of 80 did.

The slowing let one thin link cap the whole cluster ([HD1](hd1-one-thin-link-capped-the-cluster.md)), which is worse, so it was undone. The equal targets stay.

**Proof,** for a link that is slower than the log. The region's backlog then grows without bound, unless writes are slowed to that link's rate, which was HD1. Once a second region is lost, every majority needs this one, and a node acknowledges an entry only when it has all earlier ones, or a snapshot and its share of history.
So the choice is between slower writes at all times and a wait after the second loss. For a link that is only about as fast as the log, as in the test, nothing is proved, and the attempts above are all that were made.

Pacing history changes nothing here, as the scene is of the cluster alone. It still fails.

**Tests.** `a_region_regains_its_votes_though_its_way_in_is_too_thin_for_the_load`. `a_region_with_a_thin_way_in_regains_its_votes_whatever_the_seed` is expected to fail.
