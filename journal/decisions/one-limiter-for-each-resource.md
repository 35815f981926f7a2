# Each scarce resource has one limiter, and a message waits rather than being refused

It replaces [the gateways' window](the-backlog-waits-on-the-phones.md) and the leaders' window of [N106](../bugs/n106-a-surge-put-every-relay-out-of-touch.md).

## The problem

Three controls guarded the log, and each refused. A refused phone backs off for up to 7.5 s, and has no better chance at its next try
([N230](../bugs/n230-a-late-heartbeat-throttled-a-slow-disk.md)). On nine VMs at a peak relay's load, with healthy links, relays refused 20 to 400 of their 3,750 sends a second,
and each of those was seconds late. With full links, leaders refused 7,000 to 11,000 a second, and the retries and pings doubled the requests.
And no control acted before the first heartbeat was late ([N182](../bugs/n182-a-surge-can-still-put-nodes-out-of-touch.md)).

## The experiment

`hawser-sim overload BOTTLENECK LOAD` offers nine nodes in three regions a multiple of their capacity for 10 s, or 4 s at sixteen times, from 120 phones with uneven traffic.
One more person sends a message a second (*light*), and another removes a member every two. Their waits are the longest. *Goodput* is a share of a capacity that is computed, and leaves out
forwarding on thin links. It is the mean and the least of 2 s intervals. *Requests* are those that gateways read for each message logged, pings included. Time is virtual, and each row is seed 1.
The simulator charges nothing for reading or refusing a request, which flatters refusals.

### Each old control, switched off in turn

At `0a8f3903`.

| Trial | Off | Goodput | Cleared | Light | Removal | Out of touch | Requests |
|---|---|---|---|---|---|---|---|
| `links 3` | None | 93%, 74% | 38.7 s | 12.6 s | 2.3 s | 0 | 2.2 |
| | The gateways' window | 91%, 66% | 41.8 s | 11.5 s | 2.4 s | 0 | 2.7 |
| | The leaders' window | 91%, 56% | 37.9 s | 6.2 s | 4.9 s | 24 s | 4.1 |
| | All | 70%, 24% | 55.3 s | 39.8 s | 19.7 s | 49 s | 14.4 |
| `links 16` | None | 86%, 10% | 86.1 s | 11.7 s | 3.6 s | 5 s | 2.4 |
| | The gateways' window | 72%, 1% | 108.4 s | 23.5 s | 12.9 s | 26 s | 6.9 |
| | The leaders' window | 83%, 10% | 82.8 s | 15.7 s | 11.4 s | 49 s | 4.8 |
| | All | 77%, 5% | 92.4 s | 46.1 s | 58.9 s | 91 s | 19.1 |
| `thread 3` | None | 89%, 81% | 33.8 s | 0.5 s | 0.6 s | 0 | 2.1 |
| | The gateways' window, or all | 101%, 92% | 30.5 s | 0.5 s | 0.8 s | 0 | 1.2 |
| `thread 16` | None | 82%, 75% | 76.7 s | 0.6 s | 0.6 s | 0 | 2.9 |
| | The gateways' window, or all | 100%, 93% | 67.5 s | 0.6 s | 1.2 s | 0 | 1.3 |

Switching off the limit of `uncommitted_kib`, or the refusals of a node whose thread is 300 ms behind, changed no figure, as neither ever acted. The leaders' window changed none for a slow thread.
With two nodes pausing for 400 ms, at a load that fits, it raised p99 from 0.55 to 1.0 s. So a window on the log is needed, and one is enough: the gateways' cost up to a sixth of the goodput.

## The rule

| Resource | Its limiter | Shared by | When it is short | For removals |
|---|---|---|---|---|
| The log: its links, syncs and applying | A window for each shard, at its leader | Turns by person, in bytes | Messages wait | They are not held to it |
| Memory for those messages | Four times `uncommitted_kib` | Whoever has most loses their latest | They stay on the phone | They use none |
| The node's thread | Bounded rounds | Turns by person, in time | Requests wait, for up to a second | A lane of their own |
| Memory for those requests, and for those on a link | A quota | By person | That person is refused | Each device's small share |
| Workers | 2,048 jobs | A quota by person | Refusal, but never of a message | Four times as many |
| Sealing | `archive.backlog_mib` | Not shared | Refusal | Twice as much |
| Disks | The room of a majority | A daily quota by person | `FULL` | A reserve |

**The window** is the rate at which the log has lately committed, times a target: the round trip to a majority, the pulse, four syncs of any slow disk that every majority needs, and 200 ms.
It holds from the first byte. It is for one shard, so a slow leader holds up no other's messages. A follower keeps the shard's rate, and starts from it if it comes to lead.

**A sender whose messages have waited 500 ms is sent `Queued`.** It then sends nothing more to that group, and repeats nothing, until their records come. Then it sends eight, and one more for each record.
So a backlog is clocked by its own acknowledgements, and no phone polls. A light sender is served ahead of those with a backlog.

### Measured

Old and new on the same replication, before entries were forwarded, and before the last three changes under "What failed". The new design refused nothing, and nothing was lost.

| Trial | Goodput, old | New | Cleared | Light | Removal | Requests |
|---|---|---|---|---|---|---|
| `links 0.8` | 80%, 79% | 80%, 80% | 10.4, 10.4 s | 0.16, 0.16 s | 0.16, 0.16 s | 1.0, 1.0 |
| `links 1` | 94%, 91% | 94%, 91% | 11.4, 10.9 s | 0.8, 0.8 s | 0.5, 0.5 s | 1.2, 1.1 |
| `links 3` | 93%, 74% | 95%, 92% | 38.7, 32.2 s | 12.6, 1.2 s | 2.3, 1.1 s | 2.2, 1.2 |
| `links 4` | 95%, 89% | 95%, 92% | 52.3, 43.0 s | 7.4, 1.3 s | 2.9, 0.6 s | 2.2, 1.1 |
| `links 16` | 86%, 10% | 95%, 91% | 86.1, 68.8 s | 11.7, 1.6 s | 3.6, 1.2 s | 2.4, 1.2 |
| `links 0.6 --flooder` | 82%, 79% | 85%, 79% | 14.5, 10.6 s | 1.7, 0.9 s | 0.17, 0.17 s | 1.6, 1.2 |
| `thread 3` | 89%, 81% | 100%, 93% | 33.8, 30.5 s | 0.5, 0.5 s | 0.6, 0.7 s | 2.1, 1.2 |
| `thread 4` | 85%, 79% | 99%, 91% | 46.6, 41.2 s | 0.4, 0.6 s | 0.6, 0.7 s | 2.6, 1.2 |
| `thread 16` | 82%, 75% | 95%, 80% | 76.7, 76.0 s | 0.6, 1.3 s | 0.6, 1.0 s | 2.9, 2.0 |

As it is now, at `9365c9cc`, with forwarding and the consensus thread. Nothing was lost or refused, and no node was out of touch.

| Trial | Goodput | Cleared | Light | Removal |
|---|---|---|---|---|
| `links 3 --seconds 60` | 96%, **82%** | 193 s | 1.1 s | **1.1 s** |
| `thread 3 --seconds 60` | 100%, **84%** | 182 s | 0.3 s | 0.6 s |
| `links 16` | 96%, 82% | 69 s | 1.4 s | 1.1 s |
| `thread 16` | 98%, 89% | 66 s | 0.3 s | 0.6 s |

The goals were 85% throughout and a second for a removal, so the figures in bold miss them ([N330](../bugs/n330-goodput-dips-as-a-surge-begins.md)).

### Real relays on one core log less than before

`workloads/overload.toml` with only its large surge, which is five or more times what nine relays then carried on one core. The four ran at the same time, each on its own core of a shared machine whose load was 150.
They were cut off after 24 s, with the backlog still there. Each is one run, and the phones were up to 218 ms late.

| | Messages logged | Deliveries a second, in the first 5 s | From 10 to 22 s | Removal, median | Refusals |
|---|---|---|---|---|---|
| The old controls | 176,000 | 45,000 | 42,000 | 1.4 s | 430,000 |
| **The queue** | 134,000 | 20,000 | 37,000 | 0.6 s | 9,000 |
| With `flight_ms = 1250` | 148,000 | 21,000 | 45,000 | 0.9 s | 79,000 |
| With `flight_ms = 2500` | 176,000 | 14,000 | 58,000 | 1.5 s | 246,000 |

In another pair, at a load of 430 and with the queue's relays on the core that takes the disk's interrupts, it was 262,000 against **72,000**. Three earlier runs of the queue went on until the backlog had cleared, and every promise held.
So where processors are short, short queues cost throughput, probably as batches are smaller. The start of a surge costs more, and was not traced after phones began to stop themselves. The simulator charges for neither reads nor batches, and shows neither.

## What failed, and wrong guesses

- **A window with a fixed target shuts when commits are late for another reason** (`e81e3ad6`). With rounds of 130 ms on every node, it let through 30% of a load that fits. So the least lateness of the last 2 to 4 s
  is added to the target. That alone would creep up under a lasting overload, so a window that is full and late, or whose lag has grown, narrows for a moment every 2 s, on all leaders together.
  With rounds of 330 ms, probing under any lag gave a p99 of 3.1 s. Allowing a quarter more than the least lag made that 2.2 s, and probing only in those cases 1.5 s. A light sender waits 1.0 s there.
- **An allowance of 100 or 150 ms for queueing.** On `links 3`, 150 ms left the longest removal at about 1.1 s. 100 ms brought it to 0.7 s, but `lag 1` then had a p99 of 4.1 s and not 2.9 s, and a dip to 60%.
  A needless wait at the peak matters more, so it is 200 ms. `flight_ms = 250` gives the other.
- **A whole window entered as one batch,** and the bottleneck was idle while that was acknowledged. The simulator hid it, as a leader's link is still feeding the slower followers then. A unit test showed it. A full window is now paced.
- **One message a turn, and flights that halve down to one.** They are the fairest, and cost nothing in the simulator. Real relays made a write for every 4 deliveries, against 6 before. So a turn is a run of up to 6 KiB, and a flight is eight.
- **I took the gateways' window for useless.** It did one thing that the simulator does not charge for: it stopped phones within 300 ms. Without it, nine real relays on one core spent a surge's first seconds in reading messages,
  while `Queued` waited behind them. Now the phone stops itself: while a record is 600 ms overdue it has only eight in flight. A busy thread also refuses only after a second, where it was 300 ms.
- **The rate was counted from when a message entered.** One that entered just before a large batch committed made a link of 125 KB/s seem to carry 1.7 MB/s. It is now counted from the previous commit, as in BBR.
- **Even so, the surge's test failed for a seed in 64 once entries were forwarded.** Forwarders take turns, and their queues absorb a burst at up to eight times the rate that lasts.
  So for 5 s after a late commit, the rate is held to one and a half times the throughput.

## The window shut under uneven delay

[At the peak](../runs/following-the-bottleneck.md), commits took 220 ms on average, for a distance of 70, because writes to devices keep a short queue on every hop. Two leaders' windows let through about a third of their load, for over a minute.
The simulator's lag had been steady. A unit test whose commits take a random time, drawn afresh every 400 ms, showed it at once. The cells are the most seconds of load that were held in a minute, over four seeds.

| Change | Commits take 150-300 ms | 150-450 | 300-600 | 100-800 | `links 3`: goodput, removal |
|---|---|---|---|---|---|
| None | 8.7 | 58 | 12 | 59 | 94%, 0.9 s |
| Believe a low rate only after 4 s | 8.7 | 32 | 12 | 59 | |
| Probe only when there is lag | 7.2 | 53 | 12 | 59 | |
| Never assume less than the throughput | 8.6 | 56 | 12 | 59 | |
| **Count lag of under 150 ms too** | 0 | 15 | 12 | 59 | 98%, 1.0 s |
| That, and allow 300 ms for queueing | 0 | 0.3 | 4.1 | 57 | 96%, 1.5 s |
| 400 ms | 0 | 0 | 1.9 | 25 | 87%, and 1 s out of touch |
| **500 ms** | 0 | 0 | 0 | 3.8 | 91%, and 1 s out of touch |

Our first three guesses blamed the estimate of the rate, and gained little. No one allowance suits both a log that fills its link and one that shares it.
So it is 500 ms while the leader writes to devices 7,500 times a second or more, as those writes should give way first, and 200 ms otherwise.

## What it does not do

- Under a window that has just met a new lag, messages wait for a few seconds while it is learned and the window grows.
- If about 25,000 people each have one message waiting in one shard, further people are refused, and take their chances as before.
- Only messages are queued. Creations and key packages are still refused when the log has four times `uncommitted_kib`, and are limited by the workers before that.
- A sender that was told to pause learns of its leader's death only from its timer, after 3 to 8 s, unless it posted in the last three.

**Tests.** `testing/sim/tests/overload.rs`, the unit tests in `crates/relay/src/node/admission/`, and `queued_messages_are_not_repeated_and_the_rest_follow_as_soon_as_they_are_logged`.
