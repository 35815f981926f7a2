# A returning region got its votes back slowly, or never, on thin links

Bug: N511

Found by: running the thin-link scenarios with other seeds, and with narrower links.

Open: If every link between relays is so overloaded that a commit takes many seconds, relays that have restarted can need over a minute to get their votes back, and a further loss in that time can stop writes until those relays return or are declared dead; nothing is lost.

There were two causes.

**Fixed.** An importer that found its entries trimmed took a snapshot. Its neighbours preferred the entries, which one distant node still had, and left those to the importer, which would never fetch them.
They now take [the importer's snapshot](../decisions/followers-fetch.md), and wait for no node that is past the entry that they need. Seed 86 of the scenario with a thin way in showed it.

**Open.** A change of voters takes two commits, and the next must wait for it. In the scenario each leader keeps 1 MiB uncommitted behind a link of 280 KB/s, so a commit takes about 15 s, and leaders change meanwhile.
Five seeds of six failed. A relay's leader [admits far less](../decisions/one-limiter-for-each-resource.md), and we have not seen this on real relays. `a34cc866`, from before fetching, fails at that width too.

We guessed that a region's votes took two changes because one node was ready a moment sooner. Waiting up to 5 s for the others cured no seed, and was undone.

**Narrowed.** While a replica lacks its vote, a leader with 256 KiB uncommitted for over two election timeouts takes no proposals until it has committed those and changed the voters. Senders then repeat what was not yet logged, as after a handover.
Of seeds 81 to 90, four still stall. In the one that we traced, heartbeats queued behind large frames, and no leader lasted long enough.

**Tests.** `a_region_regains_its_votes_though_every_leaders_way_out_is_too_thin_for_the_load` passes again. `a_region_with_thin_ways_out_regains_its_votes_whatever_the_seed` is expected to fail.
