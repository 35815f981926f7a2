# Replicas compare logs before anyone stands

## The problem

A new leader must take writes within about 1.5 s, over round trips of up to 150 ms, and should be in the shard's home
region. Random timeouts among 40 voters split the vote or take long. A fixed stagger wastes a turn on each preferred node
that is dead, or a frame behind.

## The choice

A replica that has lost its leader tells everyone where its log ends. Each can then see whether it would win, and how many
preferred replicas might, and waits 300 ms for each of those. A node that alone is cut off never sees a quorum. A closed
connection counts as a lost leader at once; silence takes 600 ms.

The order of preference depends only on the list of nodes, and leadership only moves up it, so nodes with different views
cannot pass a shard to and fro. The price is that a failed node's shards scatter by a hash and not by load. A node must be
healthy for 2 s to get its shards back, 8 s after a second failure and 16 s after more; 20 s of health wipes the slate.

## Measured

The longest gap between commits in any shard, on the simulated clock: nine nodes, eight seeds.
`cargo test -p hawser-cluster scenarios -- --show-output`

| The leader is | Worst, first version | Median now | Worst now |
|---|---|---|---|
| handing over | 0.16 s | 0.16 s | 0.16 s |
| on a stuck disk | 0.18 s | 0.16 s | 0.18 s |
| killed | 0.52 s | 0.37 s | 0.39 s |
| paused, or without power | 1.02 s | 0.94 s | 0.96 s |
| cut off | 1.00 s | 0.92 s | 0.95 s |
| unheard | 1.04 s | 0.97 s | 0.99 s |
| deaf | 1.47 s | 1.14 s | 1.18 s |
| lost with its region | **2.11 s** | 1.24 s | 1.26 s |

With 19 of 40 nodes lost it was 1.32 s (one seed).

## What I got wrong

- Turns were counted from when each replica gave up on the leader. With a region gone the first could not stand until the
  farthest report came, by when the second's turn had come too. They now count from first seeing a quorum.
- A deaf leader steps down with the best log, and everyone waited a turn for it. A replica now says whether it hears a quorum.
- I thought that leaving a node's own stalls off its election clock would do for a starved machine. It stopped the elections in
  simulation, but nodes still stopped serving, which sheds devices and adds load: 924 times in a minute's samples. Forty real
  relays on a machine with four to six times more work than cores lost touch with each other 35,000 times in five minutes. Now
  timeouts stretch, by up to 2 s, while a node keeps waking late or most peers keep echoing late. The same simulation then
  gives 0. Failover is slower by as much, for the few seconds that the stretch lasts.
- Tries that could not win lengthened the wait before one that could. After ten seconds without a majority, real relays took 3.9 s
  to serve again. Hopeless tries now have a timer of their own.
- With only two regions cut from each other, every node still has a majority, and those that could not hear a leader kept their
  devices through the grace that is meant for elections. A replica that lacks a leader while too few others do now stops
  its node serving, within 1.6 s in simulation.
- Relapses were at first forgiven only after 128 s of health, and doubled the wait up to 64 s. After ten minutes of random faults
  on nine VMs, leadership took about 40 s to go home.
- A second failure at first cost only 4 s, so a node that was cut off for 2 s in every 7 led three times. The test allows five elections, and
  passed by its seed's luck: 14 of 40 seeds took six or seven, and 23 after an unrelated change of timing, which failed it. With 8 s, all 40 take three to five.
