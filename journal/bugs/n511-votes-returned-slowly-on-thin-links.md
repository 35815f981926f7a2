# A returning region got its votes back slowly, or never, on thin links

Bug: N511

Found by: running the thin-link scenarios with other seeds, and with narrower links.

There were two causes.

**The first.** An importer that found its entries trimmed took a snapshot. Its neighbours preferred the entries, which one distant node still had, and left those to the importer, which would never fetch them.
They now take [the importer's snapshot](../decisions/followers-fetch.md), and wait for no node that is past the entry that they need. Seed 86 of the scenario with a thin way in showed it.

**The second.** A change of voters takes two commits, and the next must wait for it. In the scenario each leader keeps 1 MiB uncommitted behind a link of 280 KB/s, so a commit takes about 15 s, and leaders change meanwhile.
Five seeds of six failed. A relay's leader [admits far less](../decisions/one-limiter-for-each-resource.md), and we have not seen this on real relays. `a34cc866`, from before fetching, fails at that width too.

We guessed that a region's votes took two changes because one node was ready a moment sooner. Waiting up to 5 s for the others cured no seed, and was undone.

**Narrowed.** While a replica lacks its vote, a leader with 256 KiB uncommitted for over two election timeouts takes no proposals until it has committed those and changed the voters. Senders then repeat what was not yet logged, as after a handover.
Of seeds 81 to 90, four still stalled. In the one that we traced, heartbeats queued behind large frames, and no leader lasted long enough.

**Fix.** A heartbeat rides between the pieces of a batch, but eight pieces of 256 KiB take 7 s on that link. Each new leader had a backlog to send, and so fell silent in its turn.
Now a connection that is busy with one frame for half an election timeout [gets smaller pieces](../../crates/cluster/src/lane.rs): what it carries in a heartbeat, and at least 4 KiB. They double again with each one sent.

| Pieces shrink after | To what fits in | Seeds that failed |
|---|---|---|
| 100 ms | 100 ms | None of 24. But fetches are sized to take 200 ms, and [N470's](n470-a-shards-catch-up-is-starved.md) scene then failed 6 of 30 without its own fix |
| 300 ms | 300 ms | 1 of 24 |
| 300 ms, as chosen | 100 ms | None of 200 |

**Cost.** More frames on a thin link, and version 16 between peers, as a first piece may now be short. A real socket may hold 512 KiB before it counts as busy, so on a link that has only just become thin the first heartbeats can still be late.

**Tests.** `a_region_with_thin_ways_out_regains_its_votes_whatever_the_seed` was an expected failure. `a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_the_load` took the region's not serving as proof that the links were thin.
The region now often serves, so it demands that under half of the load was committed, and that the votes are back.
