# Suspect a relay early, and leave it only when another answers

## The problem

No fault may stall a send for more than 3 s, even when a device's whole region falls silent and the
next is 190 ms away. Connecting there takes four round trips, so silence must be acted on within about
a second. But a busy relay, or a large download, is silent for a second too, and a crowd that
reconnects on that evidence makes it busier.

## The choice

Separate suspecting from leaving. A device that is waiting pings after 400 ms, and suspects the relay
500 ms later. It then dials another node, and every 300 ms another, moving abroad after two tries at
home. The old link stays until a dial is answered, and any sign of life on it cancels them all. So a
false alarm interrupts nothing. Each suspicion doubles the patience for the next, and one doubling is
forgotten every 20 s. A device for which nobody is waiting races five times more slowly.

Dials race only as far as the Challenge. With one Hello, the cluster has one idea of where the device
is, and no Turn goes to a link that lost.

## Measured

`cargo test -p hawser-device --test core connection:: -- --show-output`, on a virtual clock, with a
relay that answers at once. Waits are from send to acknowledgement, the worst of 60 seeds over three
regions. The variants change one constant each: `URGENT_GAP_MS` to 1500, and `MOST_DOUBLINGS` to 0.

| | As built | Slow racing | No doubling |
|---|---|---|---|
| Node killed | 220 ms | 220 ms | 220 ms |
| Node silent | 1,100 ms | 1,100 ms | 1,100 ms |
| Region dead, or cut off | 1,210 ms | 1,210 ms | 1,210 ms |
| Region silent | 2,201 ms | **3,605 ms** | 2,201 ms |
| Its node and three others silent | 2,189 ms | **4,730 ms** | 2,189 ms |
| Dials in a minute, every node 2.5 s late | 15 | 6 | **120** |
| Dials to finish a 6 s download | 2 | 2 | **never finishes** |

Fast racing buys the 3 s at the price of two and a half times the dials against a slow cluster. None
of those dials cost a connection.

## What I got wrong

I expected doubling alone to cope with long downloads. It took seven dials, and would have repeated the
request behind each download, fetching the tree again. Now a device that waits only for what it missed
gives a ping 4 s, and no request is repeated while a ping is unanswered or a frame is half received.

## What real faults then showed

The figures above are for one fault at a time. `failover.toml` strikes eight times, and its last fault, the loss of a
region, stalled sends for 13.5 s. `minority.toml` left devices with no relay for over 170 s. Both runs were on an
overloaded machine, so the changes below are not the only difference from the later runs.

| Cause | Change | After |
|---|---|---|
| True alarms doubled the patience too, so each fault dulled the device to the next. | The first prompt answer resets it. | Region's loss: 2.2 s |
| A listener noticed a silent node only at its 20 s ping. | It pings 2 s after a message, then at doubling gaps up to 20 s. | Delivery wait p99 in `failover.toml`: 13.9 s, then 2.0 s |
| The search backed off after six dials, though 19 of 40 nodes may be silent. | It stays brisk for a third of the relays. | `minority.toml`: 3.4 s |
| A cluster with no majority refuses quickly, which ran the back-off up to its limit. | The gap is at most an eighth of the time spent searching, or a third if nobody is waiting. | After a 10 s outage: 9.6 s more, then 3.3 s |

## With 19 of 40 gone, the stall is a lottery

`minority.toml` once stalled for 8.0 s, on a contended machine, and that run's record was not kept. We ran its seed again and
read the relays' logs against each send. Every shard had a leader again 1.4 s after the fault, and all but 15 of the
sends of devices that stayed online were acknowledged within 2.5 s. The rest of the 3.7 s was a few devices dialling one dead node after another.

A device spends 0.9 s suspecting, 0.3 s on each dead node, and up to 0.9 s to connect and send. Ten dead in a row come to 4.8 s, and
by arithmetic one device in 14,000 draws that. An earlier false alarm doubled the 0.5 s given to a ping, so three of them, as a contended
machine raises, added 3.5 s. That is our reading of the 8.0 s; we did not reproduce it.

| Cause | Change |
|---|---|
| Patience stayed doubled until a send was answered promptly, which a listener never sees. | A prompt pong resets it too. |
| Each dead node cost 300 ms, and after 13 the search backed off. | After two silent dials the gap falls to about 180 ms, for half of the relays. Even 18 dead in a row take under 3.5 s. |
| Racing that fast made 17 dials in the test of a busy cluster, which allows 16. | Only a device with no earlier alarm and no refusal does it. |
| Dials piled up for 15 s each, and used up the load machines' descriptors. | Five at most, or two if nobody is waiting. The oldest is spared, so that a slow handshake can finish. |
| An idle device chose among equally tried relays at random, 24 s apart, so it could miss the only living one for 90 s. | It goes round in a fixed order, and gives a silent dial at most 8 s. |
| Days for which a device slept counted as days of searching, so it woke to the longest gaps (simulator seed 840003757). | After a minute with no dial, the back-off begins again. |

## What remains

[A quiet listener](only-the-watched-ping-often.md) notices a silent node only at its next ping. The early pings cost the relay up to
four more frames after each lull; that has not been measured apart.
