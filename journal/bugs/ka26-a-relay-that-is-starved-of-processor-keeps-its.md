# A relay that is starved of processor keeps its shards, and sheds its devices too slowly

Bug: KA26

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A relay that is starved of processor still makes 6 to 11% of a small cluster's deliveries over 100 ms late, where the goal is 2%. With a bare majority and every relay starved, a crowd of readers has delayed sends by 6 to 18 s.

- **What.** A relay that is starved of processor keeps its shards, and sheds its devices too slowly. 16% of deliveries were late, against 2%
- **Harm.** Delay
- **Recorded in.** `decisions/one-slow-machine.md:51,58`, `runs/what-was-left-undone.md:24`. SL4 is filed as fixed
- **Evidence.** Read: its test no longer asks for either (KE1)

**Cause.** Starvation counted in the relay's delay, but was left out of what makes a node give up shards. And a slow relay gave up a share of its devices at each review, as if its delay would fall with their number.

**Fix, in part.** Starvation counts towards slowness if nearly every timer is late, and the cluster has a node to spare. Without the first condition, a node that ran a third of the time gave up its shards in the middle of another's failover. A relay whose starvation alone is four times the usual delay refers all its devices, as fast as the others take them.

**It did not help on real relays.** In three alternating pairs of `slow-relay.toml` on a quiet machine, 5.1, 6.6 and 4.6% of deliveries were late from the eighth second on before, and 7.0, 6.4 and 11.4% after.
The later runs had one more load on other cores, so they do not show that it did harm. That relay leads nothing, so we supposed that it still had devices.

**That was wrong.** In six runs on a quiet machine, it had under 50 of its 900 devices after 4 s, and under 15 from 6 s on. Yet 5.6 to 10.8% of deliveries were late from the eighth second, with a p99 of 0.28 s.
By arithmetic, the third region has two relays, and its nearest quorum needs all three of the first, the starved one among them. Any other takes 150 ms and not 80. That was not confirmed: starving a relay of the second region should cost nothing, and has had no run on a quiet machine.

**When all are starved.** [XP3's](xp3-reads-starve-the-log-on-the-slowest-voter.md) crowd had a mean wait for a quorum of 6.1 s with ten runnable threads to a core, and of 18.3 s in a debug build with seven. No attempt was made at that.

**Tests.** `audit/bugs/peak/ka26_a_starved_relay_delays_deliveries.py` is expected to fail. `a_leader_that_is_starved_of_processor_time_loses_its_devices_and_its_shards` is back in its first form (KE1).
