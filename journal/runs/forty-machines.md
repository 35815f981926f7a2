# Play two million devices from a few large machines, in shifts

**Problem.** `peak.toml` has 2 million devices, and a process on our VMs may hold 20,000 descriptors. Lowering `online` fits the measured
time, but set-up and the drain connect everybody: 50,000 to a relay. And a part's devices sit in most of its region's groups, so each part
deals most of the trees whatever its size. All figures here were measured; the results are in
[another entry](performance-up-to-0-1-0.md#on-separate-machines).

**Options for the split.** Dividing devices so that groups fall within parts was not built: a device has three seats drawn at random, so at most one
of them can be made local. Dealing everything in few parts costs 45-120 s on eight cores, for 31,000 devices or for 250,000 (100-146 s,
14 GB). So we use 64 large parts, and leave the split alone.

**Options for the drain.** Checking only the devices that are online would leave out catch-up, and two thirds of what is owed. Instead offline
devices take turns (`--shift`): each connects, catches up and hangs up. One round is not enough, as a sender that comes back with an unsent message
adds to a log that others have finished. So rounds repeat to the limit, and a device with something to say skips the queue. The checker is
unchanged, so a mistake here can only raise a false alarm.

**Capacity comes from one ramp, not a search.** Set-up and the drain take three times as long as a measurement. The checker now counts each moment's
deliveries that are over 100 ms late, which gives every step's verdict exactly. Steps of 6 s miss anything slower, such as a snapshot.

## What went wrong

| | Cause | What changed |
|---|---|---|
| 63 of 64 parts died in set-up | All registered their groups at once. Over 100 MB/s into every relay delayed heartbeats; liveness flapped 1,500 times in 20 s, and relays stopped serving 42 times. Their devices raced new dials until the parts had no descriptors. | Founding is paced to 40 MB/s, and with that and a 1.5 s election timeout nothing flapped. A dial that finds no descriptor fails, and is reported. Relays now [keep their devices through a stall](../decisions/a-stalled-node-keeps-its-devices.md); unpaced founding has not been tried again. |
| Two runs lost parts that were late, one by 132 ms; a third was abandoned | The slowest VM deals half as fast as the quickest, and groups wait for every member. | A part may now be late by as much as the warm-up. |
| A few devices in a million never finished enrolling, at `b623f5a` and `40cb19b` | Unknown. | We added a trap for it, and it did not recur in over 8 million enrolments from `d92fdf4` on. |
| Sends "stalled" for 24, 54 and 68 s, long after the relays were back | The plan seats a joiner when its adder asks. If the adder then goes offline, the joiner's sends wait for its return. The plan has such cases of 19.5, 49 and 65 s, before catching up, and the first came out the same wherever the fault fell. | We no longer had the records, but confirmed such a case in `minority.toml`. [An addition now outlasts its asker](../decisions/additions-outlast-their-askers.md). |
| The fault run at full population failed, with a third of its deliveries owed | With 19 relays gone the rest overloaded in the same way, and the drain was sized for a healthy cluster. | [A stalled node keeps its devices](../decisions/a-stalled-node-keeps-its-devices.md), and [gateways refuse work early](../decisions/the-backlog-waits-on-the-phones.md). |

## Two links that took 55 s

In one run on nine VMs, relays 2 and 3 did not reach relay 5 for 54 s, and three shards could not be founded until 3 had. The other 34 pairs were linked within a second.
The two diallers, on different machines in different regions, got through within 80 ms of each other. Each must have given up and dialled afresh every 6 s, unless both were stuck looking up a name
that was in their hosts files. So we blame the VMs' network, which had only just been made. We cannot prove it, as failed dials were not logged. It did not recur in 18 later foundings on VMs, one of them of forty.

- A dial that times out is now logged, with whether TCP had connected. That tells the network from the peer.
- A test holds a peer's port without answering, and sees every lane dialled again and the cluster founded.
- The one wait that had no limit was the lookup of a peer's name. Its last addresses are now dialled while the resolver hangs or fails.
- Founding still needs a link from each shard's founder to every node, as [cold starts are unanimous](../decisions/cold-starts-are-unanimous.md). Wait for `/readyz` before choosing `--start`.

## Wrong guesses

- *The generator will bind.* Its VMs were about half busy when the relays' networks were full.
- *Bigger relays will carry more.* The knee was at 45,000 to 50,000 live deliveries a second on nine relays, with four cores or eight. One thread
  tunnels all of a VM's packets, and a delivery is a packet out and one back.
- *A longer tick will pay at forty.* With 10 ms, the median wait rose from 147 to 180 ms, and a tenth of deliveries were late at the lowest step.
- *BBR's probing delays the log.* With `cubic` it was no better, though the population differed as well.
- *A relay's share of the load predicts the cluster.* The p99 belongs to the slowest machines, and there are more of them among forty.
