# One frame a peer a tick, on two connections

## The problem

By the design study's prototype, packets cost and bytes hardly do. But a send crosses up to four links between nodes, and
has 40 ms to spare in all. And a 16 MB entry or a snapshot must not make its sender look dead.

## The choice

- **A tick for each peer,** and none on an idle link. Entries are pulled into a frame when it is due, so a slow link holds them
  back in the log and not in a queue.
- **Two TLS connections a pair.** Snapshots and history go on the second. Each carries both directions, so TCP's
  acknowledgements ride on our frames, and a one-way cut becomes a whole one within seconds.
- **Large items are cut into 256 KB pieces,** and heartbeats ride between them. A payload queued for 39 peers is held once.
- **Liveness is an echo of our own clock.** It proves both directions, and frames that lay in a buffer through a pause cannot
  fake it. An idle link carries ten frames a second each way, of under 100 bytes; heartbeats' answers wait for the next one.
- **Both ends must show a server certificate** for the name that the list of nodes gives them. A certificate for clients only,
  or another node's, is refused.

## The tick

`cargo run --release -p hawser-cluster --example throughput -- 9 5000 TICK`. Waits are from proposing to applying on every
node, which is three hops and a sync. One run each, on a busy 32-core machine.

| Tick | p50 | p99 | Cores a node |
|---|---|---|---|
| none | 3.0 ms | 9.7 ms | 0.33 |
| 2 ms | 6.8 ms | 11.5 ms | 0.22 |
| **4 ms** | 10.2 ms | 17.2 ms | 0.18 |
| 10 ms | 16.9 ms | 30.9 ms | 0.16 |

Beyond 4 ms little CPU is left to save, and 10 ms would spend most of the budget. The rest is probably syncs, which are at least
2 ms apart; I did not vary that. At 40 nodes frames cost about four times as much, which is why the default is not 2 ms.

Forwarding inside regions was not built.

Relays have since moved the gathering to [a pulse at the leader](one-wait-on-a-pulse.md), and run with a tick of 0.5 ms.
