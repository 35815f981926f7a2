# A region's loss at the peak stalls sends for too long

Bug: N590

Found by: `peak-loss.toml` on forty VMs.

Open: At Harborline's peak on forty VMs, the longest send took 15 s after a region's power cut and 27 s after the loss of 19 relays, where the musts are 10 and 20; nothing was lost.

## Devices were slow to move

[The first run](../runs/following-the-bottleneck.md#the-peaks-faults) kept only each load VM's longest stall. For 48 of the 57 that was 5.1 to 8.9 s. The other nine were spread from 10 to 20 s.
These causes were found by reading the code against the relays' samples, and [are fixed](../decisions/devices-move-sooner.md).

| Cause | Change | Alone |
|---|---|---|
| Most relays had a write limit, so they announced a Busy of 1,024 ms though their delay was 22 ms. A device added that twice, and suspected its relay after 2.9 s and not 0.9. | A Busy is twice the delay already, so a timer is the larger of it and the usual time plus half of it. | 2.05 s |
| A listener added it four times to its first ping. Greetings peaked 8 to 10 s after the cut. | It takes the larger of the two. | 5.1 s to suspect, from 7.6 |
| Every third dial went back to the dead region, and cost an idle device 1.5 s. | A region with two silent relays comes after the others. | None does, until the rest have been tried |

The figures are arithmetic. We suspected that the nine were joiners, and they were not. Two more changes, to the wait after a QUIC Retry and to what a full relay says, were [not kept](../decisions/the-unreleased-work.md).

## A link that delayed devices and not heartbeats

With [XP30](xp30-a-saturated-leader-keeps-its-shards.md), [XP40](xp40-one-shards-window-collapsed.md) and [XP41](xp41-delay-held-the-write-limit-under-its-floor.md) fixed, [the longest send](../runs/the-peak-with-failures-again.md#the-second-run) was 22 s after the cut, and p99 was 3.1 s with no fault. Those had one cause, which was not the cut.

- Between the faults, 27 parts had a send over 10 s whose device's steps were kept. Those of 19 name one relay, `n000`, whose samples were lost with it. The 22 s itself had no steps left.
- From 7 s on, so before the cut too, that relay took 8 to 16 s to accept most devices. They left working links for it all the same, at other relays' advice.
- A survivor shows why. From 78 to 90 s, `n022`'s link was 99% busy, its blocked sockets waited 0.8 to 1.4 s, and three parts had sends of 11 s there. Yet its heartbeats were under 8 ms late on the way out, it reported a delay under 80 ms, and its write limit grew to 91,000.
- After the 19, the slowest senders of 41 parts were on three relays with the same signs.

**Cause.** The link queues each sender apart, so heartbeats pass what devices send. Retransmissions were the only sign of that, and they stop once TCP has learned the longer round trip.
So such a relay called itself quick. Its devices left one by one, which made it the emptiest, and the others referred more to it.

**Fix.**
- Each gateway [times the acknowledgements](../../crates/relay/src/flow/device_delay.rs) of some of its writes over TCP. The median counts in the relay's delay, and [within a bound](tl1-a-queue-to-devices-held-records-for-seconds.md) in its write limit.
- A device that has a good link gives up a move to another relay if the handshake is slow.

TCP's smoothed round trip would have been simpler. It falls only with each write, so a low limit would have kept it high for most of a minute.

**Measured.** One relay of four has a deep queue on its way in. These are three alternating pairs on a quiet machine, from 20 s on, and before TL1's fix.

| | `67fc2869` | `39cd356c` |
|---|---|---|
| p99 of the median window | 7.0, 6.8, 4.5 s | 1.0, 1.3, 1.0 s |
| The longest delivery | 14.7, 13.5, 11.1 s | 5.5, 6.1, 5.9 s |

[At full size](../runs/the-peak-with-failures-again.md#the-third-run), p99 with no fault was 1.4 s, and the longest send after the cut 15 s. After the 19 it was 27 s, which is worse than the 23 before.

**Cost.** Each gateway makes up to about a thousand more system calls a second, and more while a queue stands. That one call is the relay's only unsafe code.

## What is left

- **Nothing measures that queue over QUIC,** whose devices put off their acknowledgements. So the fix does nothing [unless most devices are on TCP](tl3-one-ships-link-was-taken-for-the-relays.md).
- **The relay is filled again** once it has emptied, so the queue returns every half minute. Filling it slowly [was tried](xe6-an-edge-whose-link-is-full-keeps-its-devices.md), and is not kept.
- **After the 19, every survivor's link is full** while about 170,000 devices shake hands, and a quorum takes a second. In both runs, a leader that was given shards late then refused posts until 152 s. No attempt was made at either.

**Tests.** `a_queue_that_most_devices_share_is_measured`, `a_way_in_that_only_devices_find_full_is_relieved_without_going_under_the_floor`, `a_device_keeps_a_good_link_if_the_relay_that_it_is_referred_to_is_slow_to_greet` and `a_device_stays_abroad_while_its_own_region_is_slow_to_greet_and_returns_afterwards`.
`audit/bugs/peak/n590_a_relays_way_in_fills_unseen.py` wants a p99 under a second, and is expected to fail. No test shows the stall after the 19, which took a hundred machines.
