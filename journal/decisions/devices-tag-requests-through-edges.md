# A device tags each request that it sends through an edge

## The problem

Relays took an edge's word for who its devices were and what they asked ([XG5](../bugs/xg5-an-edges-key-acted-as-any-device.md)).
The fix had to leave the Challenge as it is, let edges and relays be upgraded in any order, and keep the devices of 0.2.0 working through edges.

## The proof

| Option | Verdict |
|---|---|
| The relay makes each nonce | A round trip to the relay before each Challenge, and state for every stranger. No |
| The relay makes one value for the link, which ends each nonce | Chosen. A device of 0.2.0 signs any nonce, so its proof is bound too |

The value changes each minute, and the last four count. The relay keeps eight bytes of each nonce that it has taken, so a proof opens one session. Without that, the edge could close a session and play all of it again.

## The requests

| Option | Verdict |
|---|---|
| A signature on whatever lasts | Nearly everything lasts: posts, stocks, blocks, push, holds, reports of poison and of frozen groups, claims and uploads. Each needs a rule against replay, and a check for each of 150,000 posts a second would take several cores. Not built |
| A MAC on each frame | The edge takes frames apart, answers some requests and refuses others. Not built |
| TLS from the device to the relay, inside | The edge must read requests to limit them, and records to fan them out. Not built |
| **A MAC on each request, with a rising number** | Chosen. One rule, and a new kind of request needs a tag unless it is listed |

Untagged are the requests that end at the edge, and what an edge says of a session: its Hello's cursors, where it wants to read, that it is present, and that it has ended. Those give the edge only what it must see to serve that device, or waste a turn.

**The key.** The link's value is an X25519 key, and the device's side is its own signature key, as in envelopes. So the relay checks a keyed proof with one multiplication and no signature. A new key pair for each session would have needed both, for a forward secrecy that a MAC does not need. The signature stays, for the edge's own limits.

The device does not learn that the link key is a relay's. An edge that puts in its own can check the tags, but no relay takes them.

## What attacking the design found

- **A downgrade.** The first draft tagged if the Challenge named version 7. The edge writes that number, and the signature does not cover it. Now the nonce's length decides, and the relay takes no other length. A new device signs such a nonce under a new label, so its signature cannot pass for an old device's.
- **A second downgrade.** The edge says which version it has. So once version 7 is in force, a link that claims 6 is told that the relay is closed, and loses its sessions. `finish-upgrade` refuses while such an edge is linked.
- **Having the device write it.** A device restores what the relays' list of blocks has lost, so a false list from an edge came back with a sound tag. That was shown on `598afa08`. A MAC on notices would need relays to sign their link keys, and devices to refuse edges without one, and would still not cover records. Instead a device keeps an edge's list apart, and offers only what a relay has shown it or it has made. It fetches the whole list when it next greets, if an edge has shown it one. The first version kept that list only in memory, and only the latest, which was wrong twice: [ZB1](../bugs/zb1-a-device-forgot-the-blocks-that-it-heard-on-an-edge.md) and [ZB2](../bugs/zb2-an-edge-replayed-a-lifted-block.md).
- **Sessions that never end.** An edge could keep one after its device had gone, and go on fetching. Devices leave edges within 39 minutes, so the relay ends a session after an hour.
- **Waiting for version 7** to use any of this would have had every device greet again at `finish-upgrade`. Nothing of it is stored, so each link uses it once both ends have it.

## What it costs

All was measured on 32 cores that were overloaded threefold or more by other work, so the higher figures are mostly that. These are the least and greatest means of five rounds of the benchmark `tags` in `hawser-protocol`.

| | Microseconds |
|---|---|
| A device makes a plain proof; a keyed one | 18 to 19; 68 to 75 |
| A relay checks a plain proof; a keyed one | 33 to 66; 71 to 103 |
| A device frames and tags 250 bytes | 1.7 to 8.7 |
| A relay checks the tag of 250 bytes; 4 KiB; 128 KiB | 0.44 to 6.1; 3.3 to 4.8; 84 to 95 |

**At the peak** each of 40 relays takes 3,750 posts a second. At 0.44 microseconds that is 0.2% of a core, and at the worst round's figure 2.3%. A tag adds 15 or 16 bytes to a request. Nothing is added to what a device is sent.

**A crowd that moves.** `one-edge.toml` ran with three relays and 60 messages a second, and the relay that fed the edge was paused three times in each run.

| | `598afa08` | With proofs |
|---|---|---|
| The feeder's processor time for each device that greeted | 29 to 43 microseconds | 78 to 106 |
| Of 10,000, half had greeted after | 5.8 s | 6.9 s |
| The share that had after 8 s | 61% | 59% |

So 10,000 devices cost their new relay's feeder about half a second more. The waits say little: there was one run of each, under different loads, and in both the edge was short of processor time and passed the rest to relays. They were not measured on an idle machine.

The keyed check was expected to be as quick as a signature's, and takes twice as long, as it uses portable arithmetic. AWS-LC's X25519 was not tried.

Proofs are checked in slices on the feeder's thread, between its other work, and wait in a queue of their own. In line, the requests of those who had been greeted first would have waited for the whole crowd.
The run above had 16 in each slice, which ties the rate to the length of a round. A slice now grows with the time since the last, to keep to 10,000 a second. That was not timed.

A device that is in the middle of its greeting when its edge changes relay has answered the wrong key. It is now refused and dials again, where its Hello used to be passed on.
