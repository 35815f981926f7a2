# An edge holds nothing, and a new relay means a new greeting

## The problem

Each relay that is added must vote, take the whole log and talk to every other, and phones' packets
delay its consensus by 20 to 40 ms a hop. So the last hop had to scale apart from the voters.

An edge runs the unchanged `Gateway`. That already speaks to its node through one ordered stream of
commands and one of updates, so the design is about carrying those over a link that can break, to an end
that cannot be trusted. The code is in [`relay/src/edge`](../../crates/relay/src/edge).

## Which records an edge is sent

| Option | Verdict |
|---|---|
| The whole log | 46 MB/s to each edge at the peak, where its devices need about 12% (computed). No |
| The edge follows and unfollows groups | An unfollow can cross a new Position, between three threads on two machines. It needs counters in the gateway, the uplink and the feeder. Not built |
| **A grant lasts as long as its session** | Chosen. The feeder sees each Position and each closing, so the edge asks for nothing and nothing crosses |

The price is that a group which a device has left, or has suspended, flows to its edge until that
session ends. The gateway still passes none of it on. That traffic was not measured.

A cursor that is ahead of the relay proves no membership, but its gateway must learn when the relay
reaches it. Such a group is sent as numbers without records, and no pages. Seatings, pushes and
revocations go by device. A message that nobody at an edge follows costs one hash lookup for that edge.

## Losing the relay

The new relay may be ahead or behind. It may have logged revocations, seats, device lists and holds
that the edge never heard of, or have lost a record that a device has read.

| Option | Verdict |
|---|---|
| Close the connections | 5,000 TLS handshakes for each edge, at the worst moment |
| The gateway greets and locates for its sessions | It knows what it queued, but not the devices' stamps, list lengths or block versions. Each kind of subscription state needs a way back, and each missed push a way to be made up. Not built |
| **A new Challenge on the same connection** | Chosen. The device greets as on any connection and repeats what was in flight. About 60 lines in the gateway and the device |

It costs each device a round trip, and its edge two signature checks. Sessions that were last in use go
first. A first link and a later one are the same to the feeder.

**When to leave.** The first draft left after 0.9 s of silence, and at once when the relay told devices to
leave. But a relay whose devices are on edges has none to evacuate, so it says that at the first moment
of any stall, and shared machines pause for up to 0.8 s. Now the edge stalls at once, and leaves after
1.1 s of silence or 0.8 s of such a stall. Both are doubled for ten seconds after a move. They are counted
in pings, so that an edge which was itself paused does not blame its relay. It takes only a relay that says
it is serving, and tells its devices after a further second without one.

Keeping the old link while dialling was considered. A dial within a region takes milliseconds, so that
would help only when no other relay is serving.

## Why a revocation holds

All that an edge tells a device came through the ordered stream, or is a cached page below a head that
did. A revocation precedes every later record there, and ends the device's grants at the relay. An edge that
is cut off or paused is only late, like a slow link.

## What a captured edge can do

As first built, it could pose as any device whose certificate it had. That was taken to give it only ciphertext, and
[gave it far more](../bugs/xg5-an-edges-key-acted-as-any-device.md), so relays now [check proofs and tags](devices-tag-requests-through-edges.md). It holds
no directory key and no vote. The feeder gives sessions ids of its own, decodes requests with the gateway's
bounded decoder, and charges each to its person. With 32 MiB of one edge's commands waiting, its input waits too,
and at 64 MiB of that it is cut off. It gets 10,000 Hellos a second. An unsound request ends only its session, or one device could have an
edge cut off.

## Large things

Frames of 64 KiB carry three lanes. Live records and all else that is ordered go first. Pages take turns with
trees, ranges and files. An edge with 64 MiB unsent in the live lane, or five seconds behind, starts afresh.
Towards the relay there is one lane, so a large commit delays its edge's other requests by its own length.

Live records are not added to the page cache. A reader that falls behind asks the relay, which has them in memory.

## How it is checked

`hawser-sim soak --edges` kills, pauses, slows, drains and cuts off edges among the usual faults. Of 20 seeds, 6 caught
an edge that misses some messages, and 1 an edge that takes a new relay without a new greeting.

The first feeder forgot that a gateway tells the leader when a device that uses push has gone. A dead edge cannot,
so the feeder now does it for each session that ends without having said so.
