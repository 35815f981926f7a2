# Deaf relays delay an election on slow disks

Bug: EL1

Found by: the simulator's failover scenes, after [collectors](../decisions/a-collector-saves-the-second-round-trip.md).

Open: If a leader's region can send but not hear, and the other relays' disks are slow, a failover can take 11 s, where the goal is 10; nothing is lost.

**How it shows.** `hawser-sim failover --nodes 5 --failure deaf --target minority --condition slow-disks --from 0 --seeds 10` missed the bound on seeds 4 and 9, at `a286b264`. Most took 6 to 7 s. Before collectors, eight seeds all took about 7.

**Cause, by reading.** A deaf leader's offers make a distant region's logs the longest. A node of its own region then hopes to win on the deaf nodes' short logs, and keeps its turn from those that could.

**Tried.** Taking a node for deaf once it has not echoed for two thirds of a timeout, in place of waiting until it is not live. Nine of the ten seeds then took 9 s, and one still took 11, so it was not kept.

**Test.** None is expected to fail. `deaf_nodes_do_not_hurry_an_election_that_needs_a_slow_disk` passes on its one seed, which is luck.
