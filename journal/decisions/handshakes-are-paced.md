# Handshakes are paced, and a device that waits is told so

## The problem

After a stampede, relays on a full link delivered next to nothing and did not recover. The suspected cause was that waiting devices kept dialling, but nobody had traced it.

We played [`stampede.toml`](../../workloads/stampede.toml) on nine two-core VMs, each behind a queue of 20 ms that fills by packets, with four eight-core VMs of phones.
The phones were under 6 ms late at p99 in every run. Each relay's metrics, TCP counters and queue were logged every 2 s. Figures are means over the relays, and each is from one run.

| Before, on a link that carried 13,000 packets a second | Dials a second | Greetings | Packets dropped | Write limit | Queueing delay, as the relay saw it |
|---|---|---|---|---|---|
| 28 s, before the stampede | 0 | 0 | 30 | | 1 ms |
| 32 s | 657 | 237 | 4,351 | 10,000 | 34 ms |
| 42 s, when the last device had returned 9 s earlier | 867 | 38 | 7,512 | 10,790 | 4 ms |
| 130 s, in the drain | 1,137 | 0 | 9,437 | 10,414 | 4 ms |

There were three causes.

1. **Nothing limited handshakes**, and each is about 16 packets. Under loss few finished before the device raced them with another, so most of the link carried handshakes that were thrown away.
2. **The write limit could not go below 10,000**, which is more than the whole link carried. After 3 s the standing queue was taken for a longer route, and the limit began to *rise*.
3. **A device could not tell a busy relay from a dead one.** It pinged after 400 ms, dialled 500 ms later, and repeated its requests after 1.2 s.

## The choice

The relay controls nearly every packet on its link, because what comes in is mostly a reply to what went out. So it paces all that it does for devices, and tells them that it is doing so.

- **Handshakes are a class in the budget.** One is paid for in full before its ClientHello is read, and is never held afterwards. Until then it waits in a queue, with no time limit. One that is abandoned there costs nothing.
- **A queued connection is sent the first byte of its ServerHello.** A TLS handshake record always begins with 22, so this needs no cryptography and is valid for every client. It shows that the
  process is running, which a TCP handshake does not: the kernel completes those for a paused process too. A device that sees it waits 3 s, or 24 s if its user is not waiting, before it dials another.
- **Connected devices are sent a Busy**, inside a write that they were to get anyway. They add its delay to their timers.
- **Delay with retransmissions cuts the limit by a quarter at a time, nearly to nothing.** Delay alone still cuts gently and stops at the old floor, since a starved processor or a longer route looks the same, and causes no loss.

We rejected two cheaper ways of saying "busy" without building them. A refusal after TLS comes when 11 of the 16 packets have been spent. A reset or an alert makes the device dial again, at 6 packets a time, where waiting in a queue costs none.

## Results

| Link, packets a second | Code | Delivery p99 | Catch-up p99 | At the end |
|---|---|---|---|---|
| About 13,000 † | Before | 41.4 s | 48.8 s | Behind, and still collapsed |
| About 13,000 † | Weights of 50, 10, 20 and 20 for live, bulk, history and handshakes | 2.87 s | 12.6 s | Every promise held |
| 20,000 † | 40, 10, 15 and 35 | 565 ms | 9.0 s | Every promise held |
| 20,000 | And no time limit in the queue ‡ | 449 ms | 8.3 s | Every promise held |
| 7,000 † | 40, 10, 15 and 35 | 33.8 s | 51.4 s | Behind |
| 7,000 | And no time limit in the queue ‡ | 34.1 s | 50.6 s | Every promise held |
| 7,000 | And no growth of the limit while stalled | **95.9 s** | 131.6 s | Every promise held |

† The drain was cut from 150 s to 60 s. The first two rows were meant to have 20,000, but the shaper's burst was too small for these VMs' timers.
‡ These also had the idle backoff below, which was then removed.

On one 32-core machine, through `scripts/thin-links 20000` or its equivalent, the first version had a p99 of 184 s. Phones were 1 ms late at p99 in these runs.

| Weights | Seed | Delivery p99 | Catch-up p99 | Late from 100 s on |
|---|---|---|---|---|
| Goal | | 1 s | 45 s | 1% |
| 40, 10, 15 and 35, with two browser tests running for part of the time | 31 | **1.05 s** | 9.7 s | Under 1% |
| **30, 10, 20 and 40** | 31 | 528 ms | 6.9 s | 0.05% |
| **30, 10, 20 and 40** | 8812 | 418 ms | 5.9 s | 0.02% |

Every promise held in all three. The tail is returning devices that have not caught up within 5 s, so we took the second weights. They leave live traffic 60% of a full link while devices catch up, where it
had 85%. That has not been tried at the peak.

At 7,000 on that machine, with these weights, delivery p99 was 14.4 s and catch-up p99 24 s, and every promise held. The first version had acknowledged 6% of its sends there.

**What it costs elsewhere.** Nothing that we could measure, at `--scale 4` on eight-core VMs, where no link fills. Delivery p99, before and after:

| Workload | Before | After |
|---|---|---|
| `harbor-day.toml`, on two VMs of different speeds | 236 ms; 207 ms | 235 and 233 ms; 203 and 207 ms |
| `failover.toml` | 2.08 and 2.02 s | 2.09 s |
| `minority.toml` | 1.26 and 1.26 s | 1.15, 1.14 and 1.26 s |

An earlier pair of `harbor-day.toml` gave 208 ms and then 244 ms, but the second was built without link-time optimisation and its phones were 58 ms late. Two further runs of the old code gave no report.

**At 7,000 the goal of 5 s is missed: 14 s on one machine, and 34 to 96 s on VMs with the earlier weights.** The rest of this describes the VMs. Before the stampede that link has a p99 of 0.5 to 0.7 s. The tail is the returning devices' wait to connect and catch up. Each relay has 2,170 of them, at about 29 packets each with their history, and about 4,000
packets a second to spare: 16 s even if nothing were wasted. It took about 30 s. The first 7 packets of a dial cannot be paced, so they overflowed the link for 8 s, in which the one-byte answers were lost too and devices dialled twice as often as they needed to.
When the drain brought 3,500 devices to each relay at once, relays lost touch with each other, and the last device caught up over two minutes later. The worst run shows another fault: relays that stalled turned their queues away, so three others got 5,000 each while six stood empty, and the devices' patience kept them there. That is open bug [N144](../bugs/n144-a-stall-turns-the-queue-away.md).
Meeting the goal needs fewer packets for each connection, as with QUIC or TLS resumption.

## Wrong guesses

- **That live traffic needs the largest share.** With half, its lag was only 200 ms, because held writes grow, while handshakes queued for 14 s.
- **That idle devices should back off sooner from silent dials.** We added half of the time spent searching to each gap. The count of dials at 7,000 did not fall, and
  `an_idle_device_finds_the_one_relay_that_is_back_after_a_long_silence` failed. It was one line, and was not committed.
- **That a relay with no delay to report has an idle link.** One that had lost touch with its peers raised its limit fivefold in the middle of an overflow. The limit now stands still while a node is stalled.

## What is not done

A browser cannot see the early byte, so it races dials as before. The simulator does not run this controller, and has no links of finite capacity. The other feedback loops are unchanged.
