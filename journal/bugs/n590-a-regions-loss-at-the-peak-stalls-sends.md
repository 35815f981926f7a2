# A region's loss at the peak stalls sends for too long

Bug: N590

Found by: `peak-loss.toml` on forty VMs.

Open: At Harborline's peak on forty VMs, a region's power cut delayed the slowest sends by 10.7 s, where the goal is 5; nothing was seen to be lost.

The latest figures here are of [unreleased code](../decisions/the-unreleased-work.md), whose changes for this bug were not kept.
The first three below [have since been made again](../decisions/devices-move-sooner.md), and have not been run at the peak.

**What [the run](../runs/following-the-bottleneck.md#the-peaks-faults) kept.** Only each load VM's longest stall. For 48 of the 57 that was 5.1 to 8.9 s. The other nine were spread evenly from 10 to 20 s, so they are a few devices with a cause of their own.
Handshakes queued only briefly, and the limiter shut nobody out. The generator's QUIC never falls back to WebSocket, so that played no part.

**Where the time goes,** by reading the code against the relays' samples.

| Cause | Change | Alone |
|---|---|---|
| Most relays had a write limit, so they announced a Busy of 1,024 ms though their delay was 22 ms. A device added that twice, and suspected its relay after 2.9 s and not 0.9. | A Busy is twice the delay already, so a timer is the larger of it and the usual time plus half of it. | 2.05 s |
| A listener added it four times to its first ping. Greetings peaked 8 to 10 s after the cut. | It takes the larger of the two. | 5.1 s to suspect, from 7.6 |
| Every third dial went back to the dead region, and cost an idle device 1.5 s. | A region with two silent relays comes after the others. | None does, until the rest have been tried |
| A QUIC Retry counts as an answer, so one lost packet after it kept a waiting user from any other relay for 3 s. | 1.5 s, and four times that for each further dial | Still at most four dials in 30 s |
| A full relay with a write limit closed dials without naming one with room. | It names one, unless handshakes are queued. | Not measured |

The first two figures are arithmetic. On a virtual clock, a sender now leaves a silent region that had announced 1,024 ms within 3.2 s.

**The nine long stalls are not explained.** We suspected joiners. The generator holds a send until its device has heard of the group, so that device is idle, pings after up to 20 s, and searches slowly.
Nine real relays with 679 joins did not show it: their stall was 2.2 s. Reports now give `member_stall_ms` beside `stall_ms`.
In the next run, with the changes above, both were 10.7 s. So the stall that remains is not joiners'.

**What grows with the crowd,** by reading and arithmetic. About 120,000 devices move, or 4,400 to each surviving relay.

- A relay with a write limit announces 1,024 ms, so its devices suspect it after 2.05 s, and dial no standby.
- A move costs the new relay 8 tokens for its handshake, and about 4 for a backlog of 3 s. That is 53,000 for each relay, and those two classes have 60% of the limit. It takes 9 s at the floor of 10,000 a second, and 3 s at 30,000. So the next run should note the survivors' limits.
- A backlog of under 33 records has no [precedence](../decisions/an-open-group-goes-first.md), even with a message waiting. We did not change that. Most of these devices send within 5 s, so it would only reorder them, for two more Credits each.
- With edges, such a sender may be referred on as soon as it has arrived, and so shakes hands twice.

**The figure may not be the move's at all.** It is the longest of 15 million waits, from the cut until the next fault 100 s later. That span has the region's return and a carrier's outage too.
So reports now name that send, with its time and its device's dials, as `longest_send`.

**With [XP30](xp30-a-saturated-leader-keeps-its-shards.md), [XP40](xp40-one-shards-window-collapsed.md) and [XP41](xp41-delay-held-the-write-limit-under-its-floor.md) fixed,** the longest send was 22 s after the region's cut, and 23 s after 19 relays were lost at 130 s. The first was not traced. The counters show three parts of the second.

- Two relays won 11 and 7 of the orphaned shards, and refused up to 19,000 posts a second. They had shared most of those out 4 s later.
- From 138 to 146 s requests waited up to 900 ms on several relays' threads, and records up to 2.8 s in the gateways, while the moved devices shook hands.
- The last refusals were at about 151 s, and the slowest messages were seen at 152 to 158 s. A refused device then waited up to 6 s. That is now up to 3 s, which has not been measured.

**Tests.** None shows the stall, which took 97 machines.
