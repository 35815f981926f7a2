# NATS is measured with republish and direct gets, and with no consumers

## The problem

A comparison means something only if the other system is used well. JetStream's usual way to deliver durably is a
consumer for each reader. For `harbor-day.toml` that is at least 50,000 consumers, each with state on the servers
and acknowledgements to process. Beating that would have shown little.

## The choice

We gave NATS the shape that Hawser has: the device keeps its own cursor, and the server keeps only the log.

- A group is a subject, in a stream with a synced replica in each region and its leader in the group's home. The
  floor under a delivery is then the same for both systems.
- The stream republishes what it has saved, so live delivery is core NATS fan-out. Each message names the one
  before it in its subject, which lets a device see a gap. It fills gaps with batched direct gets.
- A sender takes its own message as the acknowledgement, and asks for no other. Resends carry the same message id.
- The record and the checker are Hawser's. Every member is put on record as being in an epoch 0 that never ends,
  and the report leaves the promises about keys untested. With the drain cut to 0.3 s, the run fails, as it should.

Consumers were ruled out by this reasoning, and **not measured**. Nor were a supercluster, or several accounts
to spread traffic over more routes. Someone who knows NATS well might do better than we did.

## Measured

Full size, on one shared 32-core VM. [Every run is listed](performance-up-to-0-1-0.md#against-nats-jetstream).

| Streams a region | Excess p99 | Deliveries a CPU-second |
|---|---|---|
| 3 | 113 s, and the drain never finished | 17,400 |
| 9 | 30 and 56 ms | 12,500 and 11,600 |
| 9, with `GOMAXPROCS` 2 and not 4 | 72 ms | 12,500 |
| 24 | 60 ms; 2.3 s on a swamped machine | 13,900; 18,500 |
| 72 | 29 ms | 12,400 |
| Hawser | 22, 25 and 34 ms; 637 ms on a swamped machine | 40,800 to 46,000 |

From 9 to 72 streams, the differences are within the machine's noise. The default is 24, in the middle of that
range. NATS's CPU for each delivery was lowest when it was starved, presumably because more messages then share a write.

## Wrong guesses

- **That few streams would be best.** An earlier study of publishing alone found fewer streams cheaper under
  `sync_interval: always`, so we began with one for each node. That run collapsed: the servers logged direct gets that
  took seconds, and one grew to 12.8 GB. We think that a get scans past other groups' messages, and holds up the
  connection that it came by. But the machine was swamped, our client then repeated a get after 10 s and not 60, and
  we did not run it again. So it does not show that NATS loses messages.
- **That one second look was enough.** Any replica may answer a get, and may lack a message that was republished
  just before the device subscribed. At first a device asked once more after a second, which is wrong if a replica lags
  by more. Now it asks ever more rarely, until a live message shows where the group stands. The two runs on a swamped
  machine had the first client.
- **That Hawser would be plainly ahead on waits.** NATS writes to a device at once, and its median excess is 4 to 7 ms
  against our 11 to 14. Hawser gathers what it writes, [to devices](../decisions/gateway-rounds.md) and [to nodes](../decisions/one-frame-a-tick.md), which we take to be the cause both of
  that and of much of its lead in CPU. At p99 the ranges overlap, and a quiet machine was needed to settle it. There, with
  [a shorter pulse](../decisions/few-leaders-and-a-short-pulse.md), the medians were level, and p99 was 15 ms against 36.
