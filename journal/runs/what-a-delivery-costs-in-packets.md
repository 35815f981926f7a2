# What a delivery costs in packets, over WebSocket

**Of a phone's packets, 89% are a write of records and its acknowledgement, and neither can be spared except by waiting.** What else could go is about 2%, so none of it was taken.
The last hop's waits on VMs were [the write limit's doing](../decisions/the-write-limit.md#retransmissions-that-phones-cause).

## Phones

`scripts/count-packets` captured 30 s of `peak-mix.toml` at `ed4e775d`: 3,000 phones on three relays, with no write limit. [A patch](../tried/count-device-frames-by-kind.patch) counted the frames by kind in the same run.
The phones are Linux sockets with `TCP_NODELAY`, as a browser's are. Loopback has no distance and a large MTU, and nothing here was tried on iOS.

| Each second, for 15,500 deliveries | Down | Up | Share | The fewest |
|---|---|---|---|---|
| Writes of records, and their ACKs | 12,960 | About 12,500 | 89% | Two packets a write |
| Posts | | 740 | 2.6% | The same. The sender's own record is the only answer, and cursors are sent only in a Hello. |
| The relay's bare ACKs of requests | 940 | | 3.3% | 660, measured |
| Pings; Pongs and their ACKs | 220 | 440 | 2.3% | The same, or a dead relay is noticed later |
| Credit | | 310 | 1.1% | About half |
| Lookups; answers and their ACKs | 75 | 150 | 0.8% | The same |
| Asks, commits, Follows and the like | 10 | 20 | 0.1% | The same |
| Handshakes and closing, for 4.8 connections | 88 | 102 | 0.7% | A connection takes about 20 packets to its first Credit, and could do with 17 |
| Sent again | 19 | 1 | 0.1% | |

That is 1.84 packets a delivery. The machine was busy, which merged some writes. With it quieter, a run took 2.07. A write is about 410 bytes, of which TLS and WebSocket add 24 to 26, and never another packet.
With edges, each connection shakes hands twice, which made that row 1.5%.

**The acknowledgement cannot be avoided.** The phones sent 0.96 for each write. Linux sends one at once after a pause, and otherwise within about 40 ms, but records come 200 ms apart.
So the fewest packets for a delivery are twice the writes that it takes, and 0.2 for everything else.

### Tried, and not kept

| Change | Gain | Why not |
|---|---|---|
| The relay turns off `TCP_QUICKACK` after each write, by a preloaded library | Its bare ACKs fell from 943 a second to 661, which is 1% of packets | It costs a system call, and adds up to 40 ms to the round trip by which phones time their own losses. |
| [Credit goes with other requests, or alone at half of the window](../tried/credit-rides-with-requests.patch) | At most 1%, by arithmetic | It failed `a_slow_downlink_is_kept_while_the_answer_waits_behind_records`: the phone dialled again. It also leaves a third less credit for a burst. |

## Who is served first

We replayed 252,000 writes to 1,900 connections from such a capture, with each rule tuned to the same number of writes. Cells are the mean wait and the p99, in ms.

| Share of the writes that is left | **A fixed wait from the first record** | A least time between writes | Only connections with over five a second wait | The best rule for the mean |
|---|---|---|---|---|
| 0.8 | 34, **38** | 26, 88 | 27, 44 | 25, 53 |
| 0.6 | 71, **91** | 68, 172 | 63, 124 | 64, 108 |
| 0.45 | 119, **169** | 126, 281 | 136, 312 | 115, 196 |
| 0.3 | 215, **337** | 239, 501 | Out of reach | 214, 435 |
| 0.15 | 526, **915** | 603, 1,220 | Out of reach | 504, 1,595 |

The first is what the gateway's queue does already, and no other has a better p99. So the p99 is made by how low the limit goes. At the floor a peak relay has 0.13 writes a delivery.

**Two rows of earlier tables mislead.** *In the socket* is the wait of only those writes that found a socket full. On the edges' VMs, those were under one a second of 20,000.
*In the gateway* is the wait of the last write of each pass, and so nearer a p99 than a mean.

## Between a relay and its edges

The first figures are from the same workload with six edges. The VMs are nine relays and 27 edges at `ed4e775d`, with the peak's traffic alone.

| | |
|---|---|
| Packets on those links, for each on the phones' | 0.06 on one machine. It falls with load, as there is one write a round. |
| Bytes to an edge, on VMs | 3.8 MB a second, for the 11 that it sends to phones |
| Copies of a message, from those bytes | About 3.5 among six edges, and 9 among 27 |
| Wait in queues, there and back, on VMs | 5 ms on the median edge. It was 10 to 23 in the morning, beside 20 MB a second of history. |
| Processor, on VMs | 4% of a core on an edge, and 13% on a relay |
| A tag, by a profile of the relays | About 1.5 µs, and 1.2% of the feeder's thread |
| Grants that outlive their use | Not measured. With 0.6 departures a device a day and sessions of under 40 minutes, they are under 1% of grants. |

So this link is not what binds, and was left alone. A relay's interface sent 26 MB a second in that run, with a log of 10.

**An edge's two cores go to its phones' packets.** At 27,000 each way, the VM's own tunnel and its helpers took 0.8 of a core, the gateway 0.4, and the host withheld 0.4.
Two thirds of a gateway's profile is the kernel, and no function of ours has over 2.5%. Edges that no limit bound wrote 30,000 times a second for 38,000 deliveries, and held records for 15 to 33 ms.

## What stands in the way

- **One write is one system call and two packets.** `harbor-day`'s goal of 46,000 deliveries a CPU-second needs fewer writes, and by the second table a fifth fewer cost 38 ms.
- **The load machines.** In that run's first 35 s, hosts withheld over three cores from two of eighteen. Their phones' median wait was 1.0 to 1.3 s, and that of seven other machines that we looked at 0.2 to 0.36 s.
  The others' p99 of 0.7 to 1.7 s rose and fell with those two, whose phones also send.
- **Whether a relay alone should hold writes sooner,** to shorten the quorum's wait, is not known. Only VMs have that link.
