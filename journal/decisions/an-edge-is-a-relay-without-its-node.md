# An edge's process is a relay's without its node

## The problem

Edges had two [cores](edges.md) and a way of [being chosen](relays-refer-devices-to-edges.md). They needed an identity, a way to the relays, threads, and a place in the tools. Making one more had to change nothing on any relay.

## The choices

| Question | Options | Choice |
|---|---|---|
| What tells an edge's certificate from a node's? | A second root; a key usage; the name | The name, which ends in `.edge.invalid`. Devices check a Challenge's name against the certificate already, and peers and operators are known by name. No node may have such a name, the peers' TLS refuses it, and an edge gets no directory key |
| Is its host a second name, as a node's is? | | No. A later node could be named after that host, and the edge would pass as it. Likewise a node's host is left out if it looks like an edge's name |
| Who lists edges? | `federation.toml`; the log; nobody | Nobody. That file is copied to every relay, and earlier releases refuse a key that they do not know. An edge announces itself |
| Which port does it dial? | A new one; the peers'; the devices'; the administrative one | The last, with its own ALPN. A new port would change every relay's configuration, the peers' is polled on the consensus thread, and the devices' is where overload is. That port did mutual TLS under the same root already |
| Which threads? | | At the relay, one for all its edges. At the edge, a relay's gateways, one a core, and one for the uplink. `devices/front.rs` opens the ports for both, so there is no second copy |
| What drives its flow controller? | A relay times its heartbeats, and an edge has none | The round trip of a report that it sends ten times a second, above the least seen, against the target for a region. The machine's dropped packets count as at a relay |
| When do its threads rest? | By commands a second, as a node's do; by writes | By writes. At the peak an edge passes on about 1,250 sends a second, which would never count as busy, and makes 30,000 deliveries. The gain was not measured |

A fault of edges is recorded apart from one of nodes, so the checker excuses nothing for it, even with every edge down.

## Figures

These are runs of a development build, on one 32-core machine that was busy with other work, so they say nothing of waits.

- **Memory.** `workloads/one-edge.toml` moved 9,998 of 10,000 QUIC devices to one edge with two gateways. It peaked at **325 MB** with an empty cache, against a goal of 500. It gave some devices back under load, and made 85% of the deliveries, 43,000 a second, with 0.43 of a core. An edge with about a hundred devices peaked at 70 MB.
- **Faults.** `workloads/edges.toml` at a quarter of its size held every promise. Sends stalled for 1.1 s when all edges were killed, 2.2 s when one was paused, and 2.4 s when a region's were cut off.
- **Scaling out.** With `scripts/edge-scale-out`, each link to devices carried 6 Mbit/s, and three relays served beside the edges. Devices on 3 edges decrypted 6,040 messages a second, and on 12 they decrypted 23,700: **3.93 times**, against a goal of 3.8. A second pair gave 6,140 and 23,800, or 3.88 times. With the relays' share it is 3.13 and 3.04 times, on 2.5 times the links. An earlier pair of runs gave 4.15 by the edges' own counters, with a quarter from history. Every promise held in each.

## Wrong guesses

- **Dealing edges out to relays in their config files** was built, and deleted once edges evened themselves out. It also could not help at a cold start, when each edge takes whichever relay serves first, often abroad.
- **Gateways' counters are no measure of a full link,** as they count a record when it is queued. With three edges, relays and edges together counted 408,000 in twenty seconds, which is a third more than six such links can carry. The report now counts what devices on edges decrypt.
- **The first workload for scaling out measured the relays.** It had 1,200 devices return to backlogs, with every relay and edge on 6 Mbit/s. Each device begins at a relay, which serves its backlog until it has moved. So three relays made 47% of the deliveries beside twelve edges, their links starved the log, and they stalled. The edges made 9,700 deliveries a second, of about 30,000 that their links could carry, and the run ended behind. The workload now lets devices settle on edges first, and gives the log its own network. **A crowd that returns all at once is still bound by the relays' links** for its handshakes and first pages.
