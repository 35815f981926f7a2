# What the machines carry

**The question for 87 machines.** [At the peak](the-peak-after-the-redesigns.md), relays held themselves to between 4,000 and 59,000 writes a second, and the mean fell as the run went on.
Is that all that those VMs carry, or does the write limit give it away? And can datagrams reach 100 ms beside the log? Earlier bare programs had either four senders or no log,
and forty senders had done worse than four. One machine has no such link to measure.

**The answer.** With the peak's log beside it, no bare transport delivered the peak within 100 ms from all forty. TCP could write to each connection about once a second on nearly all of them, and datagrams about three times.

## Method

[`hawser-bare`](../../testing/bare/src/main.rs) ran on forty eight-core VMs, with 47 three-core VMs for phones. Each sent its log in equal parts to its 12 or 13 neighbours, and its deliveries to 15,000 connections.
Phones echoed about 3,750 a second for each relay. There was no distance, encryption or consensus. Each row is one step of 6 s, in this order, on the same VMs. They share their hosts, and their speeds differ by a factor of two or more.

Round trips are in milliseconds, on the median relay and on the fourth worst.

| Transport | Writes/s | Bytes | Log, MB/s | Pulse | Delivery p50 | Delivery p99 | Log p50 | Log p99 | Lost, % |
|---|---|---|---|---|---|---|---|---|---|
| UDP | 4,000 | 300 | 58 | 10 | 3, 5 | 12, 18 | 4, 5 | 17, 47 | 0, 0 |
| TCP | 15,000 | 1,900 | 58 | 10 | 10, 22 | 32, 112 | 19, 69 | 577, 2,216 | 0, 0 |
| TCP | 30,000 | 960 | 58 | 10 | 38, 2,789 | 477, 5,064 | 63, 1,987 | 2,161, 3,850 | 0, 0 |
| TCP | 45,000 | 640 | 58 | 10 | 500, 3,688 | 1,992, 9,543 | 163, 2,238 | 2,456, 4,458 | 0, 0 |
| TCP | 30,000 | 960 | 58 | 2 | 81, 3,549 | 381, 6,804 | 632, 2,585 | 3,409, 5,723 | 0, 0 |
| UDP | 75,000 | 330 | 0 | 5 | 11, 33 | 59, 79 | 18, 47 | 587, 3,057 | 0, 6 |
| UDP | 75,000 | 330 | 45 | 5 | 15, 38 | 57, 74 | 34, 393 | 238, 2,361 | 1, 9 |
| UDP | 75,000 | 330 | 58 | 5 | 17, 39 | 53, 70 | 55, 1,178 | 486, 3,658 | 2, 10 |
| UDP | 75,000 | 330 | 45 | 20 | 17, 33 | 40, 69 | 31, 185 | 219, 823 | 0, 7 |
| UDP | 55,000 | 450 | 45 | 5 | 12, 27 | 33, 70 | 22, 139 | 193, 991 | 0, 2 |
| TCP | 30,000 | 750 | 45 | 10 | 32, 494 | 159, 1,217 | 49, 1,507 | 1,371, 3,456 | 0, 0 |
| TCP | 25,000 | 300 | 15 | 5 | 22, 55 | 98, 292 | 39, 82 | 811, 2,459 | 0, 0 |
| TCP | 75,000 | 300 | 45 | 5 | 3,202, 4,558 | 6,423, 7,994 | 1,077, 2,594 | 4,284, 6,111 | 1, 64 |

- **The log alone fits.** It is packets that fill a VM.
- **One to three VMs in forty lose two or three cores to their hosts,** and fail even at 15,000. Every pair that includes one is seconds late, which is the log's p99 everywhere. Which VMs those are changes within a minute.
- **TCP has a cliff.** At 30,000, ten VMs had a median of over a second, and eight of those retransmitted 13,000 packets a second. Datagrams lose a share and stay prompt.
- **The last row but one is a third of the peak,** where the goal over WebSocket is 100 ms. The last hop alone used that up on half the VMs.
- **A longer pulse is cheaper,** by the two pairs of rows that differ only in it.

## What it does not show

Steps were only 3 s apart, so a row after an overload inherits its queues. That is plain in the row with no log. No row moves devices off slow VMs or adapts its rate, as relays do, so these are not bounds on every design.
A second round, with gentler rates and longer pulses, failed as it connected, and we had returned the machines before we read that.
