# The guide's sizes come from a command, and the command's costs from measurements

**Problem.** The guide's figures were arithmetic done once, by hand. They went stale without a sign: it gave 8 hours for a recoding that
took 22 by the same reasoning, and a "daily" scrub that took 3.4 days.

**Choice.** `hawser size` does the arithmetic, with the code's own coding rule, budget and default settings, and a test holds the guide to
its output. A script would have been shorter, but would have had its own copy of each of those.

## What was measured

One real relay, or three, on a shared 32-core machine with a load average of 15 to 35. None of these is a timing of the processor.

| Cost | How | Found | The guide had |
|---|---|---|---|
| A message in history | 29,942 messages with Harborline's sizes, a mean of 124 bytes, added 11.31 MB to `hawser_archive_stored_bytes` | **378 bytes** | 300 |
| A delivery | 1,430,999 of them added 547.7 MB to `hawser_sent_bytes_total` | 383 bytes | 300 |
| A connection | `hawser_resident_bytes` with 12,000 devices: 395 MB with all connected, 279 MB with 619. One run each. | 10 KB. We use 12, which [an earlier test](../../docs/performance.md) found. | 24, which was a goal |
| The scrub | Its counter of bytes over 66 s, on fragments of 1 MiB | 8.00 MiB/s, which is its setting | |

The rest are from earlier entries: [6.4 KB a device](../runs/what-a-relays-memory-holds.md), which is an upper bound; [the index](streams-are-trees-in-the-archive.md);
and [5 and 15 µs](../../docs/performance.md#at-ten-and-a-hundred-times-the-peak) to apply and to deliver a message.

## What that changed

**The disks.** Everything had been sized on 39 TB, from a guess of 180 bytes of envelope that nobody had checked against the real thing. It is
254, with MLS's framing, the padding and the record's own fields. With the day that expiry may lag, history is 51 TB, and a node's share 3.17 TB. That is 79% of the
4 TB that we prescribed, so nothing would have been left to make up for a lost region. The guide now says 5 TB. Older entries still say 39 TB.
[Holds and key history](../bugs/sd6-size-left-out-held-history.md) have since made that 11 TB.

**The network.** The guide had each node send as much log as it takes in. But only one node in three leads, and sends three times that. It also
left out history that one node fetches from another for a returning device. 2 Gbit/s would not have carried the peak even with every node up.

**The scrub's rate stays.** A pass a day would take 35 MiB/s of each disk for good. A fragment lives for 30 days, so it is still read five or six
times, and on 40 nodes a segment is lost only if 25 of its fragments rot between two passes.

## Other figures in the guide

- One of a region's three relays was restarted under 3,000 devices. It gained 20 a second, and stopped after 45 s with 838, against 1,062 and 1,100.
- The guide's commands were run as written, twice, on five hosts in network namespaces, with a real Prometheus. With every relay killed, the page came after
  83 and 85 s. A restarted node that reached no peer, for 150 and 100 s, raised no page. The first run found that `status`, run just after the first start, offered to
  declare running nodes dead, so it now waits three seconds before it reports an outage.
- With 2,500 devices and 500 sends a second there, a stale folder's orders were refused, a node changed its address, two nodes in turn were killed and had a
  bit flipped in their logs, and every certificate was renewed. The checker found every promise kept in 2.0 million deliveries, both times. The longest took 2.7 s, at a load average of 40 to 43.
