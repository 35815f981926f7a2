# One shard's catch-up is starved on a thin link

Bug: N470

Found by: a test that had passed by its seed, when changes to elections altered what that seed does.

Open: If a region returns over links that carry less than the log's own rate, one shard can be starved by the others and lack that region's votes for over a minute, so that losing a second region then stops writes; nothing is lost.

**How it shows.** The scene fails with 3 of the seeds from 81 to 96. With the changes to elections switched off, an earlier build failed 2 of 6.

**Cause.** With seed 81, shard 1's importer got about 40 KB/s of a link of 420, and its requests stayed at 8 to 50 KB. Fetch windows are only ever multiplied, so those that share a link probably never come to equal shares. That last step is inferred.

**Tried.** Letting shards without a vote fetch first changed nothing. With only those fetching, 6 of 24 seeds failed. An additive increase was not tried.

**Test.** `a_region_regains_its_votes_though_its_way_in_is_too_thin_for_the_load` is expected to fail.
