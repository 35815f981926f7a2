# Devices acknowledge less often, so that records wait less

## What crosses a relay's link

This is one relay of middling speed, from 70 to 110 s of the peak at `a7310dc6`, over QUIC. It had 19,000 devices, as [a region was out](a-region-that-is-behind-imports.md), and 96,000 live deliveries a second.

| Each second | Out | In |
|---|---|---|
| The log, and history between relays | 72 MB, in 11,000 packets | About 70 MB, in 11,000 |
| Devices' packets | 40,000 | 12,000 |
| Live records | 31 MB, or 330 bytes each, in 3,700 writes | |
| History; large frames | 3.6 MB; 1.3 MB | |
| Requests: Posts, Credits and Lookups | | 9,600 |
| Greetings; pings | 37; 15 | |
| Dropped by its own interface | 450 | |

Handshakes and pings are nothing. Records waited 4.1 s, with heartbeats only 6 ms late.

- **Most busy relays dropped 200 to 900 packets a second,** however little they wrote. We infer that hosts' pauses overflow the tunnel's queue. The ceiling took that for its own doing, and sat at the floor.
- **Such a hold saves next to nothing.** A device's records fill a packet in 0.7 s. The 31 MB take 27,000 packets at any hold.
- **A shorter hold cost acknowledgements.** With a write to each device every second, each sent one a second. Relays that wrote more often received 21,000 to 27,000 packets a second.

## The changes

| Change | By itself |
|---|---|
| A device times its delayed acknowledgement from the *latest* packet, up to 6 KiB or 4 s. QUIC's probe timeout runs from that packet too, so the declared delay stays, and no loss is found later. | A hundred packets of 300 bytes take 4 acknowledgements if they are 200 ms apart, and 16 at 800 ms. By arithmetic they took 20 and 50. Over a second apart, nothing is gained. |
| The floor is 1.5 writes a second for each QUIC connection. It stays at 0.5 for TCP, which [has a cliff](../runs/what-the-machines-carry.md). | For 15,000 devices under steady drops, the limit is 22,500 and not 10,000. By arithmetic the hold falls from 2.5 s to 0.8, for 6,000 more packets out. |
| A session keeps its turn at history while live records wait, and backlogs of up to 192 records go first. | In the gateway's tests, a session with a live record waiting at each turn never caught up, and now does. One that lacks 20 records, behind 100 long backlogs, has them within 10 writes. |

The first is meant to pay for the second. Only the unit tests have run them on a full link.

With no write limit, only connections with over 3.3 writes a second may delay at all. `last-hop.toml --scale 20` ran three times, side by side with `a7310dc6`, in debug builds at a load of 180.
For 60,000 deliveries the relay received 14,740, 13,905 and 14,246 packets, against 16,796, 16,057 and 16,085. That is an eighth fewer.

`slow-relay.toml` **misses its goal of 2%** without these changes: from 10 s on, 16% of deliveries were over 100 ms late, and excess p99 was 239 ms. The machine's load was 56, and the phones were 14 ms late to act.
The slow relay led no shard, and the emptiest relay had 23 devices, so the cause is not traced. There was no control. An earlier run at a load of 200 had 96% late, which says nothing.

## The longest waits were the generator's

Four of the five longest, of about 357 s, had senders on one load machine, whose host withheld 5.6 of its 8 cores. Their recipients went offline 9 to 40 s into the run, and came back in the drain.
A part leaves out a recipient's time offline only from when *that part* first saw the message, so all of that counted. "First seen" in a merged report likewise means by the recipient's part.
The earlier wait of 204 s has the same shape, but its record is gone. One such machine in eighty has over 1% of senders and of recipients, and so can set the p99 alone.

## Wrong guesses

- **That lost turns at history made the p99.** Most relays had under 100 sessions waiting for history, and only the starved ones had over 1,000. A scene in the simulator, with full links and twelve returning phones, passed without the change in 0.3 to 0.9 s, so we did not keep it.

## Not built

| Option | Would gain | Against it |
|---|---|---|
| Packets of 1,452 bytes, by one probe of the path | A sixth of the full packets | A path that shrinks stalls until that is detected, and devices take a lost probe for a policer |
| A declared delay of 2 s | Perhaps a third of the remaining acknowledgements | Every lost tail would wait twice as long |
| Probing the connections just written to, when the interface drops packets | A lost write waits for the next, or 1.1 s. With 1% dropped, that alone is about the p99 | It adds thousands of packets just after an overflow, and one machine cannot show whether that pays |
