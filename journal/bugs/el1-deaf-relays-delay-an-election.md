# Deaf relays delayed an election on slow disks

Bug: EL1

Found by: the simulator's failover scenes, after [collectors](../decisions/a-collector-saves-the-second-round-trip.md).

**How it showed.** If a leader's region could send but not hear, and another relay's disk was slow, a failover took 11 s, against a bound of 10. Nothing was lost.

**Our wrong guess,** from reading, was that a hopeful node kept its turn from those that could win. Taking a node for deaf sooner did not end it. A log of each replica's reasons showed three causes.

| Change | Stalls in `hawser-sim failover --nodes 5 --failure deaf --target minority --condition slow-disks` |
|---|---|
| None | 2 of 10 seeds over 10 s, and another over 9 |
| Deaf nodes no longer count towards a quorum of prompt disks. With them, nobody counted on the slow disk's vote, so nobody stood for 5 s | 1 of 40 over 10 s, and 7 more over 8 |
| Also, a node that is not eager is deaf once it has not echoed for a timeout | 1 of 60 over 10 s, and no other over 7.4 |
| Also, a replica's wait for its turn runs while its disk is busy. It used to begin afterwards, and by its end the disk was busy again | The longest of 60 is 8.1 s |

**Test.** `deaf_nodes_do_not_hurry_an_election_that_needs_a_slow_disk`, on three seeds that failed.
