# The worst morning and the peak on many machines

## The questions

One machine cannot hold the phones of even one relay's morning beside its share of the peak, and its loopback never fills.

1. **Nine relays and 27 edges, each with a full-size load of devices.** Where does the time go in the peak's traffic, and then in the worst morning, now that reads are paced? Which link fills first?
   After the changes, does that collapse still come, with edges of the size that `hawser size` asks for? Nine relays show that for a fifth of the cost of forty.
2. **Forty relays and 120 edges.** After the changes that this leads to, does `worst-morning.toml` meet its aims, and does every promise hold?
3. **Forty relays.** What are the peak's excess p99 and its wait for a quorum over WebSocket, after the same changes?

## The method

Every machine is a VM on a shared host, and none was chosen. Relays and load machines have eight cores. Phones use WebSocket, and programs have thin link-time optimisation.
A VM's packets all pass through one thread of a tunnel, which takes its cores too. That thread's share of a core is how full the link is.
The night is played in the 105 s before the start, and page caches are emptied in the warm-up. A power cut is a partition and then a kill, and unsynced writes are not dropped.
Each figure is one run. In the tables each row is sorted by itself, so a column is not one machine.

## Nine relays and 27 edges, before the changes

This is `ed4e775d` playing `worst-morning.toml --scale 4.444`, with 34 crews, on edges of two cores and 18 load machines. It took 54 core-hours. Relays had `archive.recent_mib = 0` and `disk.reserve_mib = 1024`.
The morning began at 35 s, so that the peak's traffic ran alone first. The first region had no power from 125 to 175 s. Traffic ended at 195 s, and the drain had 120 s.

**It failed.** Every send was acknowledged, but 110,000 devices were behind at the end, so there is no verdict on loss or forks. One send waited 143 s. The load machines were short of cores too, and phones acted 16 s late at p99.

| | Aim at p99 | Half | Slowest 1% |
|---|---|---|---|
| The reply is saved | 4 s | 10 s | 80 s |
| The backlog is read | 60 s | 79 s | 181 s |
| Others' excess | 1 s | 0.36 s | 71 s |

Cells are the median machine and the last.

| | The peak alone, 20 to 35 s | The morning, 65 to 110 s |
|---|---|---|
| *Relays* | | |
| Cores computing or in the kernel | 1.9; 2.5 | 2.9; 3.4 |
| Cores withheld by the host | 0.3; 3.1 | 0.5; 2.7 |
| The link's thread, % busy | 44; 57 | 61; 82 |
| MB sent a second | 27; 33 | 163; 195 |
| Devices, in thousands | 0.4; 1.7 | 2.1; 7.4 |
| Mean wait for the pulse, ms | 7; 9 | 18; 20 |
| For a quorum, whose distance is 70 to 80 | 88; 91 | 109; 133 |
| *Edges* | | |
| Cores idle, of two | **0.3**; 0.9 | 0.3; 0.9 |
| The gateway's threads running, % of a core | 39; 44 | 42; 51 |
| Waiting for a core | **68**; 94 | 80; 119 |
| Thousands of packets received a second | 20; 34 | 19; 29 |
| Thousands of live deliveries | 32; 49 | 28; 43 |
| Of history | 0.7; 2.5 | 82; 146 |
| Mean wait in the gateway, ms | **84**; 191 | 78; 197 |

These causes were read from counters.

1. **Two cores are too few for an edge on these VMs.** The tunnel and the VM's own agent took about one, and the host withheld a fifth. `hawser size` asks for 1.8 for the edge alone.
2. **Slow edges gave live devices back to the relays.** Those went from 400 devices each to 11,000, and their links to 91%. A quorum then took 194 ms with no fault, and about 300 with a region down, whose distance is 150.
   History gets what the log leaves, so one relay had 5,400 reads pending and made 106 fetches a second. The edges then had idle cores, and did not take the devices back.
3. **Segments that were sealed during the fault seem to have had no keeper in any region.** The other two regions' keepers stopped growing for a minute, and their relays made 1,000 to 4,000 fetches of fragments a second until a refill at 240 s.
4. **A slow relay kept its backlogs.** One that lost four cores held 3,000 for minutes, while its two neighbours had almost none.
5. **The pulse lengthened with nothing to gain.** In the first 20 s it was 19 to 28 ms on links that were 40% busy.
