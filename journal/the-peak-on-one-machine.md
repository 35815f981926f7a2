# The peak's failure is reproduced on one machine, at a tenth of a relay's load

**The problem.** On 40 VMs, `a4df72f` kept every promise at the peak, but excess p99 was 46 s. That run took 178 core-hours, which is too much to iterate on.

## The design

A fit on those VMs has a link at 28%, plus 0.75% for each 1,000 packets a second, plus 0.12% for each MB/s, in and out together. So 96,000 packets or 600 MB a second fill it.
The rig gives nine relays a tenth of that, and a tenth of the connections and deliveries. Three of nine lead, so a leader sends the log 2.7 times over, against 2.6.

| Choice | Why |
|---|---|
| Records are three times as large | A tenth of the peak's *sends* would give each relay 4.4 times its share of posts. So bytes stand in for them, and deliveries are too heavy. |
| A namespace for each relay | Under `scripts/thin-links` each relay's controller sees every relay's retransmissions. That script is unchanged, as fault tests use it. |
| Packets are routed by port | Addresses for relays would need a new `hawser-load`, whose phones speak a later protocol than `a4df72f`. Routes need `src 127.0.0.1` and forwarding: without those nothing connected. |
| Slow relays are stopped for part of each 40 ms | Like a host's steal, that is no wait in the run queue. It needs no cgroup, and burns no core. |
| Nine devices in ten are online | Set-up connects them all, so with more offline the limit could not be tight. |

The queue of 20 ms and the slow relays' 35% are guesses. TCP here has no distance, which the proxies add.

## The runs

All are of `a4df72f`, once each, on 32 cores that other work saturated. **No wait here is to be trusted,** except perhaps at the control's first step.
A cell has a third of the peak, two thirds, and the peak. The VMs' link includes their fixed 28%.

| | 40 VMs | The rig | Slow relays at 10% | Control |
|---|---|---|---|---|
| Over 100 ms late, % | 74, 98, 99.9 | 63, 95, 96 | 64, 95, 99.5 | 0.5, 86, 94 |
| Wait p50, s | 0.26, 0.46, 0.92 | 0.24, 0.38, 0.51 | 0.24, 0.38, 0.81 | 0.13, 0.66, 0.59 |
| Wait p99, s | 1.8, 17, 52 | 1.4, 3.6, 19 | 1.8, 11, 47 | 0.21, 2.9, 3.3 |
| Writes/s, thousands | 22.0, 20.8, 13.3 | 2.12, 2.30, 1.77 | 2.06, 2.26, 1.64 | 2.65, 4.48, 6.20 |
| Link, % | 78, 80, 78 | 70, 84, 88 | 68, 83, 81 | 1, 1, 2 |
| Relays with a write limit | All | All | All | None |
| The machine's load | | 102 to 105 | 112 to 122 | 58 to 87 |
| Phones late to act, p99 | 6 ms | 34 ms | 308 ms | 575 ms |

An earlier control was worse, with the load at 71 to 148 and the phones 7 s late. Its p99 was 0.22, 0.31 and 6 s, and its writes 2.67, 4.68 and 4.20 thousand.
In its last step they fell to 2.53, with a write limit on all nine relays. **So a starved machine alone can produce the second symptom.**

A last pair ran side by side. At a third of the peak, with the load near 90, the rig had 57% late and a p99 of 2.0 s, and the control 2.3% and 0.25 s.
Then the load passed 110, the phones fell 16 to 20 s behind, and the two runs' waits were alike. So only the first step's waits have a sound control.

| The VMs' symptom | Reproduced? |
|---|---|
| 1. Leaders are overloaded | In bytes only: 22.5 MB/s against a follower's 14.6. Links were 90% and 87% full. |
| 2. The controls cut useful work | Yes. Tripling the load cut writes by a sixth, against two fifths, and every pulse was 40 ms. But the limits were in force before the load began. |
| 3. Devices end up where nobody can serve them | No. No node stalled. With slow relays at 10%, the fullest relay reached its limit. No crowd of offline devices returns here. |
| 4. Packets bind | Yes. They took 59 of the link's 70 points at a third of the peak. |
| 5. One thread does everything | No: it was 10% busy, with a 44th of the records. See below. |
| 6. Catching up does not fit | Hardly. History was a sixth of live traffic, where a real peak has twice as much. Returning devices waited 11 s at p99. |

Nine relays cannot show how often a byte crosses the wide area. On `replication.toml`'s forty, for 10 s at a third of its rate and with no pause, the relays' counters gave 28.8 times,
frames included, where the design implies 26. The busiest node sent 4.05 times the mean.

## A record's cost needs its own benchmark

Phones saturate 32 cores at 150,000 sends a second. A benchmark inside the relay's crates would end with the design that it measures. So `hawser-load follower` posts noise through the
devices' protocol, and reads `/metrics` and `/proc`. To find the greatest rate without a generator or leader as fast, it pauses the follower, and times the backlog.
At first the follower was sent a snapshot instead, which the check on its count of records caught. Now the log is not trimmed. Groups have one member, so their state is smaller than real ones'.

One run of `a4df72f`, with `--seconds 5 --backlog 800000`, a debug generator and the machine's load at 170 to 190, reached only 66,000 records a second. A record cost **5.6 µs**:
2.8 on the node's thread, 2.1 on storing and 0.4 on the log. The VMs gave 8. The backlog was applied at **503,000 a second**, on two cores. Repeat both on an idle machine before comparing.
