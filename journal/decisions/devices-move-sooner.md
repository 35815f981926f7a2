# Devices move sooner, on the same timers

## The problem

A relay's loss must stall sends for at most 2.5 s, and a region's for 5 s. The goals are 1.5 and 3.
[The earlier trace](where-a-stalls-time-goes.md) showed that the failed relay's own devices wait longest. `hawser-sim failover` now takes any layout (`--layout`, `--rtt-ms`) and a second event (`--then`).
*Lopsided* below is 5, 4 and 4 relays with round trips of 60, 110 and 240 ms, and 60 ms to phones. The region that is nearest to both others fails.

| Scene | Elected | Longest stall | What a device did |
|---|---|---|---|
| A region of nine loses power | 0.9 to 1.1 s | 2.0 to 2.1 s | Waited 0.4 s to ping and 0.5 s for the pong. Gave a dead neighbour 0.3 s. Dialled abroad, greeted and sent. |
| Lopsided, and then a leader | 1.4 s | 2.8 to 3.3 s | The same. On losing its refuge it first dialled its dead region twice more. |
| A leader's node thread hangs | 0.8 s | 3.7 to 4.1 s | Had its pings answered by the gateway for 3 s. |

## What was tried

Figures are the longest stalls of three seeds in the simulator, with each change alone. Messages still took two wide-area round trips.

| Change | Scene | Before | After | Kept |
|---|---|---|---|---|
| Each thread sends the devices away once the other has done nothing for 0.9 s | A leader's node thread | 3.7 to 4.1 s | 1.3 to 1.4 s | Yes |
| | A region's | 4.8 to 5.2 s | 1.9 to 2.3 s | |
| | A leader's consensus thread | 2.4 to 2.5 s | 1.2 to 1.4 s | |
| | A region's | 2.8 to 3.1 s | 2.3 to 2.4 s | |
| A standby is dialled while the pong is late | A leader of nine loses power | 1.24 to 1.27 s | 1.17 to 1.23 s | Yes |
| | A region of nine | 2.0 to 2.1 s | 1.6 to 1.8 s | |
| | Lopsided, and then a leader | 3.3, 3.1, 2.8 s | 3.0, 3.0, 3.0 s | |
| A region with two silent relays is dialled last | Lopsided, and then a leader | 3.3, 3.1, 2.8 s | 2.7, 2.7, 2.8 s | Yes |
| | The other two | | No change | |
| A Busy counts once in a timer | A relay that announces 1,024 ms: time to suspect it, by arithmetic | 2.9 s | 2.05 s | Yes |

**Why 0.9 s, and not the 0.6 at which shards move.** One large entry can stop every node's thread at once. The extra half timeout lets the others say that they are unfit too, and then nobody sends devices away.
Listeners leave over 2 s and senders over 0.25 s, so a thread that recovers keeps some.
The first version also sent devices away when the consensus thread of a bare majority's node hung, which stalls every relay. `a_stall_that_all_relays_share_moves_nobody` caught that, and such a node now waits 2 s, as before.

**The standby is dialled on demand.** At 150,000 sends a second, 800,000 connected devices each send about every 5 s. So one for every device that has lately sent would nearly double the connections, pings and handshakes.
On demand it costs nothing while records come within 0.4 s or pongs within 0.15 s. After that it is one handshake in 20 s for a device, and none if the relay has said that it is busy.
The device keeps the Challenge, and sends its Hello only when it would have begun to dial before. So no timer that moves a device is shorter.

## Not built

- **Resumed handshakes.** A device that moves goes to a relay that it has no ticket for, unless all relays share a key, and then any could pass for another.
  It would save no round trip, as the proof needs the Challenge, and [about no packet](a-queued-dial-is-silent.md).
- **Greeting senders first.** In the peak's run [handshakes queued only briefly](../bugs/n590-a-regions-loss-at-the-peak-stalls-sends.md). And within 5 s over half of the devices that move have something to send, so a priority would favour most of them.
  Senders already dial first: listeners notice later, and race less.
- **Withholding pongs while the node hangs.** It needs no notice, but by arithmetic costs 0.5 s more, and a hung neighbour would still win the race of dials.

## No second outage

With a region out and a bare majority of ten left, a leader or every relay pauses for 0.4 s, or every round trip doubles. No device moves, and no shard elects, but for one handover by a leader that the first fault brought in: `neither_a_short_pause_nor_round_trips_that_double_cause_a_second_outage`.

The oracle at first allowed no such handover. It then failed a run in which one came 4 s after its election, as placement means it to.

A voter that woke from a pause during such an election still had its old leader for a moment. The others took that for a shard that went on without them, and sent their devices away.
The test of that passed only by its seed. Others must now have had a leader for a whole timeout, and the test runs sixty seeds.

## A day without a region

`a_day_without_a_region_fills_no_disk_and_its_return_stalls_nobody` loses four relays of eleven for 24 accelerated hours, and a fifth for the last twelve. Each disk has room for six days of its usual share. It needed no change to the relays.

- The day took 4.2 days' share of a surviving disk, as history is coded to outlast a minority besides. The log stayed under 0.2 MB.
- The five were ready 13 s after their return. No send waited over 0.56 s from then until leaders and phones had gone home.
- Recoding gave back over half of the room within a minute, and all history outlasted the loss of five of those that had stayed.
