# A queued dial is silent, and TLS is not resumed

## The problem

[`stampede.toml`](../../workloads/stampede.toml) on links of 7,000 packets a second should have a delivery wait p99 of 5 s. **It still does not.** We captured one relay's packets to see where they go.

Each figure is from one run on a shared machine, with phones under 7 ms late. The workload was cut to 50 s, with the stampede at 8 s and links that were thin only while it was measured. So it cannot be compared with the [earlier runs](handshakes-are-paced.md).
Other changes, such as smaller records, also came between the second row and the third. Every promise held in all.

| Transport | Code | Delivery wait p50 | p99 | Packets dropped |
|---|---|---|---|---|
| WebSocket | [The new placement](relays-compare-delays.md) | 0.9 s | 14 s | 152,000 |
| QUIC | The same | 8.6 s | 41 s | 972,000 |
| QUIC | The changes below | 3.8 s | 33 s | 1,135,000 |
| QUIC | Those, and its losses cut the write limit (`c4991c39`) | 3.1 s | 30 s | 504,000 |
| WebSocket | The changes below | 1.2 s | 15 s | 307,000 |

## What the packets showed

- A relay was dialled two or three times for each device that needed it. We guessed that some of those were connected devices that had not yet been told that writes were held.
- A queued QUIC dial kept repeating its ClientHello, which takes two packets. Those came at up to 3,600 a second, which is half of the link.
- A returning device's history is a few writes of up to 32 KB. TCP sends each as one packet on this loopback, where QUIC is charged for every 1,200 bytes. So the comparison flatters TCP.

## The changes

They were measured only together.

- A device sends one packet until the Retry, as the relay keeps none of them.
- A relay tells a queued QUIC dial so in one byte, and the device stops that connection's clock. That also keeps the wait out of its estimate of the round trip. If a refusal is then lost, the device waits until it races another dial.
- A dial that was abandoned in the queue is not charged to the budget.
- A Ping from a device that does not know of the present hold is answered at once. It is the only one that affects WebSocket, and **showed no gain** there: one relay had 4,800 dials against 4,300.

## What we did not keep, or did not build

- **QUIC's losses as a signal for the write limit.** They are found up to a second late, so the limit went on falling after the link had room. Before the stampede it fell to a third of the link, and records were held for 1 s in place of 30 ms.
  Without them the limit returns to its floor of 10,000, which overflows this link. That is the largest cause left.
- **TLS resumption.** The relay's whole flight is 1,806 bytes, of which 1,120 are the post-quantum key share that a resumed handshake needs too. It would save no packet over TCP and about one over QUIC, and the ticket would cost one.
  To work across relays it needs a key that they share. Any relay, or one that had been removed, could then pass for another, and a device's proof is good at the relay whose name it checked.
- **Cursors in the first flight.** They are already in the Hello, which is the first thing that a device says. Any sooner would be before the Challenge, so it could be replayed.
