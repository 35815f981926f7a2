# A follower that heard only its collector was elected by former voters

Bug: CO1

Found by: [an independent review of collectors](../runs/trying-to-break-collectors-and-reads.md), by reading. No release had it.

**How it showed.** Three voters become five. One distant voter stops hearing its leader, but is still fed by its collector. Just as the change ends, the two distant nodes are cut off.
They elected a leader, while the first went on committing with the two new voters. The checker stopped at a write that the first made after that election. By reasoning, both commit at one index, so acknowledged entries can be lost.

**Cause.** A replica goes by the last membership that it knows to be committed. That is safe only if it is at most one step behind its log. An append carries its leader's commit index, which used to ensure that.
Then memberships were offered to collectors, and a payload carries no commit index. The follower logged both steps, and still went by the three. It takes a change in which two majorities can be disjoint, such as adding or removing two nodes at once.

**Fix.** A leader proposes a membership only once it has applied the one before. So a replica that logs one commits the one before, in the same write, by whatever way it came. A cold start's implies nothing.

**Tried.** Offering no memberships passed the scene too, and would have simplified the payload. But the entries behind each one then took a second round trip, 71 ms more at p99, and `every_entry_of_an_even_list_takes_one_round_trip_even_while_the_voters_change` failed.

**Test.** `a_follower_that_hears_only_its_collector_is_not_elected_by_former_voters` fails without the fix. The cut must come at the moment when the change ends. Any later, the collector's log is the longer, and it refuses its vote.
