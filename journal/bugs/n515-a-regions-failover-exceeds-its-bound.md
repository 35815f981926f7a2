# A region's failover can exceed its bound

Bug: N515

Found by: `hawser-sim failover --from 295129070 --seeds 40`, which were fresh seeds. Four failed.

If a region's relays hang together on a busy cluster, sends can stall for about 7 s, where the goal is 6.8; nothing is lost.

| Seed | A region is | Relays | Stall | After the fix | Bound |
|---|---|---|---|---|---|
| 295129088 | Mute | 9 | 3.69 s | 2.05 s | 3 s |
| 295129074, 295129105 | Mute | 15, busy | 3.70 and 3.76 s | 2.19 and 2.25 s | 3.3 s |
| 295129076 | Hung | 5, busy | 8.77 s | 4.92 s | 6.8 s |

**Cause.** The slowest phones were told of the stall in time, and then took 2 and 5 s to find a relay. Their relays' last advice was from before the fault, so each referred them to a neighbour that shared it, for up to eight dials.
Only a relay that heard nothing at all replaced its advice.

**Fix.** Any relay that stalls having lost most of the others names those. A gateway whose node has hung names none. All forty seeds now pass, as do eighty fresh ones from 880574464.

**Not chosen.** A device could refuse to dial a relay twice. It would still go round a large region once.

**Tests.** `a_mute_region_stalls_sends_for_at_most_three_seconds` and `relays_that_have_hung_together_do_not_refer_devices_to_each_other`.

**The remainder.** At `f1688e7b`, two of seeds 0 to 19 of that hung region still missed the bound, with 6.95 and 7.05 s. In the one slow run that we read, a phone that sent ahead of its backlog took 2.4 s after it had reconnected.
With that feature [deleted](../decisions/the-lead-is-a-copy.md), seeds 0 to 199 all pass, and the longest stall is 5.9 s of the 6.8 allowed. Other changes came in between, so the cause is likely and not proved.
`a_hung_region_keeps_within_its_bound_whatever_the_seed` was an expected failure that stopped at its first miss. It now passes, on seeds 0 to 19.
