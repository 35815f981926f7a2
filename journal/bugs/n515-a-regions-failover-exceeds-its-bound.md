# A region's failover can exceed its bound

Bug: N515

Found by: `hawser-sim failover --from 295129070 --seeds 40`, which were fresh seeds. Four failed.

Open: If a whole region can hear the others but is not heard, sends can stall for nearly 4 s where the goal is 3, and for nearly 9 s if its relays' node threads hang; nothing is lost.

| Seed | A region is | Relays | Stall | Bound |
|---|---|---|---|---|
| 295129088 | Mute | 9 | 3.69 s | 3 s |
| 295129074, 295129105 | Mute | 15, busy | 3.70 and 3.76 s | 3.3 s |
| 295129076 | Hung | 5, busy | 8.77 s | 6.8 s |

**Cause.** Not traced. The elections took under 1 s, and 1.5 s in the last row, so the time goes after them.

**Test.** `a_mute_region_stalls_sends_for_at_most_three_seconds` is expected to fail.
