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
- **Having the device write it.** A device restores what the relays' list of blocks has lost, so a false list from an edge came back with a sound tag. That was shown on `598afa08`. A MAC on notices would need relays to sign their link keys, and devices to refuse edges without one, and would still not cover records. Instead a device keeps an edge's list only in memory, and offers only what a relay has shown it or it has made. It fetches the whole list when it next greets, if an edge has shown it one.
- **Sessions that never end.** An edge could keep one after its device had gone, and go on fetching. Devices leave edges within 39 minutes, so the relay ends a session after an hour.
- **Waiting for version 7** to use any of this would have had every device greet again at `finish-upgrade`. Nothing of it is stored, so each link uses it once both ends have it.

## What it costs

See the benchmark `tags` in `hawser-protocol`.

Proofs are checked 16 at a time on the feeder's thread, between its other work, and wait in a queue of their own. In line, the requests of those who had been greeted first would have waited for the whole crowd.

A device that is in the middle of its greeting when its edge changes relay has answered the wrong key. It is now refused and dials again, where its Hello used to be passed on.
