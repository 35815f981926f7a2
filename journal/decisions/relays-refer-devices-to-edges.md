# Relays refer devices to edges, and devices keep no list of them

## The problem

At full size there are about 120 edges, which start, stop and die far more often than relays. Devices must find them, leave them as quickly as they leave a dead relay, and never count one as a voter. Relays should be left with next to no devices.

## Options

None but the last was built. The figures are computed, for 600,000 connections and 600 new ones a second.

| Option | Cost | Verdict |
|---|---|---|
| Put edges in the list of relays | 160 entries of 60 bytes to every connection: 6 GB for each edge that restarts. A search passes 40 dead edges at 300 ms each. Every count of nodes must learn to skip them, in released devices too. | No |
| A short list of edges for each device | Less traffic, but stale lists, a store key, and a second order of search. | No |
| Remember the last edge, and dial it first | Saves a handshake for each connection. A dead edge costs a head start. A revoked one that goes on answering is dialled first for ever, and a group's devices never regroup. | No |
| **Only a Referral leads to an edge** | A second handshake and Hello for each connection that lasts a second: 15 a second for each relay. | **Yes** |

So every search begins among the relays, and its code is as it was. The relay serves the device, and within a sweep of one second refers it. The device keeps its link until the edge's Challenge, and goes on from its cursors.
Losing any number of edges costs a device one dial. A released device finds no name that it knows in such a Referral, and stays on its relay.

The price falls on the worst morning. A returning device reads from a relay until it has moved. I guessed that this was a tenth of a backlog at most, but in one run with 12 edges on links of 6 Mbit/s, relays sent 47% of all history.
So a device with a backlog is now referred within a tick of 125 ms, and sent no more history for a second or two. The share has not been measured since.

## One balance

An edge runs the relays' [balance](relays-compare-delays.md). Its relay passes its reports to the region, and sends it a roster of about 5 kB four times a second. Only these rules are new:

| Rule | Why |
|---|---|
| A relay refers all its devices to edges, even those that are catching up | Phones' packets delay its consensus. |
| Edges have a usual delay of their own, at most 250 ms above the relays' | Idle relays are always quick, so with one usual delay every busy edge would be slow, and send its devices back. With no link between the two, edges that are all stuck would keep theirs. |
| An edge takes 100 to 400 devices a second while it is quick | The first version left the relays' cap of 1,000, and the model reached it. |
| An edge with no relay names no other edge | The others may be cut off too, and each would cost a handshake. |
| Each edge works out from the roster the fewest moves that leave relays within one edge of each other | Hashing 40 edges over 13 relays gives some relay twice its share. A move has every device greet again, so it waits 2 s, and twice as long each time. |

In the balance's own model (`balance/tests/edges.rs`), 120 new edges take all of 599,500 devices from 40 relays in 18 s.

## Sharing

A message is sent once to each edge that has a member of its group. A device can follow only one of its groups to an edge, so it names one in its Hello: that with the most records, of those with at most 256 seats.
Rendezvous hashing chooses among the edges with at most 1.1 times the mean of devices. A device that has been asked twice goes to any edge, in case its own is out of reach.

This is a static model of one region of `peak.toml`: 200,000 devices online, in three groups each, on 40 edges, with 19 deliveries a message. It has no bound on load, and devices know their groups' true rates.

| Largest group that is followed | Copies of a message | The busiest edge's deliveries, over the mean | Most writes for one message on one edge |
|---|---|---|---|
| None | 10.7 | 1.04 | 50 |
| 64 seats | 7.6 | 1.09 | 48 |
| **256** | **5.2** | 1.16 | 74 |
| 1,024 | 5.3 | 1.33 | 293 |
| 4,000 | 5.3 | 1.52 | 826 |

So sharing can halve what relays send. Following large groups gains nothing, since they reach every edge anyway, and it makes hot spots that a count of devices does not show. The gain has not been measured on processes.
When edges level their load, they move devices without regard to groups. That wears off, as each new connection chooses afresh.

## Revoking

A revocation is a decree in shard 0 that names the certificate. It needs only an operator's word, as it grants nothing. A node applies it before it serves, and then refuses that edge's links and reports.
An honest edge is left with no relay, and tells its devices to go. A captured one has nothing more to give them, but can answer their pings. Devices do not learn of revocations, so each goes back to a relay after 22 to 38 minutes on edges, whatever edges say. That is 330 moves a second at the peak.
At first a device believed an edge's list of relays, so a captured edge could have named only itself. Now it can only add relays of last resort.
Leases signed by relays would be quicker, but need a clock on the device, and a write to each idle one.
