# The backlog waits on the phones, behind a window that follows the cluster's pace

This window has since given way to [a queue at each shard's leader](one-limiter-for-each-resource.md).

## The problem

Gateways had [a door](overload-is-judged-by-time.md), open or shut. While it was open, 1,500 phones could each put 128 messages a
group into the cluster, which is many seconds of work. A removal jumped the node's queue, and then waited behind all that in sockets
and logs. While it was shut, it refused someone's one message along with everyone's backlog.

## The choice

A gateway counts the messages that it has passed on and not yet seen in the log. It allows as many as have lately come back in 500 ms.
By Little's law that holds the wait near 500 ms, and it needs no idea of what is short: processors, links, a disk, or the slowest of a
bare majority. We did not steer by measured waits, as an election in one shard would look like overload in all.

- **A full window refuses only devices with eight or more in flight,** or that it has just refused. After 5 s those get eight too.
- **It is enforced only after 300 ms,** so that a surge which the cluster can carry widens it first.
- **A refused phone comes back with 16 messages,** not 128, and the wait grows with the number refused.
- **A device counts for at most 256, and a message for 2 s,** so repeats that never come back cannot shut others out.

## Measured

`hawser-load run workloads/overload.toml --relay-cores 0 --client-cores 1-31`, with other work on the machine. The load is about 18,500
sends a second, and later three times that for 8 s. *Fresh* messages are those whose sender had none unacknowledged. Their waits are
from send to acknowledgement, taken from `hawser-load history`. Every promise held in every run.

| | Removal p99 | Fresh p99, in the surge and the 10 s after | Sends/s at the first step, and in the backlog | Backlog gone after | Reconnections |
|---|---|---|---|---|---|
| The door | 10.5 s | | | 22.6 s | 570 |
| | 9.5 s | | | 17.5 s | 428 |
| **The window** | 1.5 s | | about 16,900 and 16,300 | 19.1 s | 0 |
| | 1.7 s | 1.3 s, 1.0 s | 18,600 and 23,300 | 12.7 s | 0 |
| | 1.3 s | 1.2 s, 0.9 s | 18,100 and 19,900 | 15.8 s | 0 |
| With `flight_ms = 400` | 1.1 s | 0.8 s, 0.8 s | 17,300 and 19,100 | 17.0 s | 0 |
| With mimalloc keeping freed memory for 20 s | 1.8 s | 1.4 s, 1.4 s | 16,600 and 16,600 | 18.7 s | 0 |

400 ms looks better, but a send to the farthest region takes 300 ms on an idle cluster, and a window below the true round trip throttles
a cluster that has room. We kept the slack.

## What it does not do

**The backlog is not gone in 10 s.** Eight seconds at three times capacity leave sixteen seconds of work, and the phones may drop
none of it. No admission rule changes that. What the window gives is that only the senders of the backlog wait for it.

Throughput still dips, to 10,000 a second in the worst 2 s. In profiles a quarter to two fifths of the core went on the kernel zeroing
fresh pages, much of it for sealing segments. We guessed that the allocator gave memory back too soon; the last row says not.
Sealing now [yields to a surge](sealing-yields-to-a-surge.md).
