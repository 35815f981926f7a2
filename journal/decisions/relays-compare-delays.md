# Relays compare delays, and hand devices to those that are clearly better

## The problem

On forty VMs, [which relay a device was on decided the peak's p99 of 22 s](../runs/the-peak-after-the-redesigns.md). Four mechanisms moved devices, and each worked against another.

- A relay that was 3 s behind on any one shard [stalled](a-stalled-node-keeps-its-devices.md), and sent all its devices to dial at random. That happened about 70 times in a run.
- Two fixed *hushes* put that off on a full link. They also kept a relay that really was cut off from freeing its devices for 3 s, and then took 30 s over it.
- [Referrals](slow-relays-refer-devices.md) ignored lag on the log, stayed in a region that was 89% full, and were ignored by any device with a message in flight.
- A slow relay took its share of every newcomer, and a full one did a whole handshake to refuse each.

## The rule

Four times a second, each relay tells all the others its devices, its room, its *delay* and its *intake*. The delay is its mean lag over the shards, plus that of its node's thread, its gateways' hold and its link's queue.
The *usual* delay is one that a third of the relays achieve, and anything under 30 ms counts as 30.

| Part | Rule | Why |
|---|---|---|
| Who gives | A relay with over twice the usual delay | Delays on full links vary by nearly that much from second to second. Against the best relay, all would look slow. |
| To whom | Relays with under half of its delay, after the round trip to them. Its own region comes first. | Nobody moves when all are equally late. |
| How many | 6% of its devices a second for each multiple of the usual delay by which it is late | It slows down as things even out. At light load a lag of a second is 30 multiples, and empties it at once. |
| The taker's intake | 0.5% of the mean number of devices in each span of its own delay, shared among its givers | A full link writes to each device once in that span, so handshakes get 4% of it. An idle relay fills in 6 s, at up to 1,000 devices a second. |
| After being slow | No intake for 4 s. Each relapse doubles that, up to 32 s, and halves the intake with which it begins. | Only taking devices shows whether it has recovered. |
| Counts | A relay with a fifth more devices than a neighbour gives it some, unless that is later than usual | A relay that has restarted is filled. |
| Reserve | Referrals stop at 95% of the limit, and a relay over 97.5% gives devices away | There is room for a failover. |
| Going home | A Hello names the device's region, and a relay elsewhere returns it when home is no worse | A timer on the device cannot know when there is room. It remains as a fallback. |
| Newcomers | A slow relay turns away up to three in four, within its pace | They cost least to move. The fourth may be able to reach no other relay. |

A device still connects before it leaves. One whose user is waiting now moves too, if it would gain 400 ms.

**Stalls use the same figures.** A relay that hears nothing from a majority names a relay for each device at once, by the room that they last reported. Any other that is not current first waits for as long as moving its devices would take,
which is 20 times the usual delay beyond 100 ms, or half a millisecond for each device beyond 3,000. That is the break-even rule of ski rental. It is no time at light load, and 6 to 12 s at the peak. One that only lags on some shards serves as usual meanwhile, until one is 15 s out of date.
The price was that such a relay could serve history to a revoked device for up to those 15 s, where it had been 3 s. [N570](../bugs/n570-a-lagging-relay-served-a-revoked-device.md) took that back.

**A refusal** names a relay with room. Under a write limit the connection is closed before TLS instead, which saves most of its packets.

## In a model of the peak

`cargo test -p hawser-relay --lib balance:: -- --nocapture` has forty relays and 600,000 devices. One in five can write a quarter as often as most, and every delay is seen multiplied or divided by up to 1.6.

| | At the start | After 30 s | After 150 s |
|---|---|---|---|
| p99 of the devices' delays | 2.4 s | 1.2 s | 0.65 s |
| Devices moved | | 76,000 | About 3 a second for each relay |

Those are from `e829dc1d`. The model does not charge for handshakes. The simulator's scenes (`run/scenes/balance.rs`) run the real cores with full relays and full links to devices.

## On real relays

Each is one run, and all but the first were on a shared machine.

**The peak on forty VMs,** together with QUIC and other changes (`cb0ef126`). No relay stalled. Each took 40 to 100 handshakes a second, after 160 in the first seconds, where it had taken 300 to 400.
The slowest VM went from 10,900 devices to under 2,000, and its delay from 1.4 s to about 0.3. None had more than 18,400.

**[`rolling-reboot.toml`](../../workloads/rolling-reboot.toml).** Each of the three relays had its share to within 1% by 15 s after it was started again, and none had over 1.13 times that after 10 s.
On a saturated machine, where delays are long and intake is low, the fullest still had 1.52 times its share after 30 s, and `a34cc866` had 1.70.

**[`slow-relay.toml`](../../workloads/slow-relay.toml) misses its goal.** One relay in eight runs for 3% of the time, in short bursts.

| | Its devices at first | After 12 s | After 30 s | Deliveries over 100 ms late, from 10 s on |
|---|---|---|---|---|
| Goal | | | | 1% |
| `a34cc866`, WebSocket | 914 | 433 | 124 | Not recorded |
| This rule, WebSocket | 945 | 141 | 96 | 5.6% |
| This rule, QUIC | 924 | 159 | 77 | 5.3% |

Excess p99 over the whole run was 169 ms before, and 221 and 206 ms after, so **it shows no gain**. With a tenth of its devices, the relay's median delay hovers round the threshold of 60 ms, and it stops giving them up.
Those are about 1% of all devices, and cannot explain 5%. The machine had no idle core, and we made no run without a slow relay.

**A stuck gateway** left its relay ready and advertising room, on the VMs. One that has begun no round for a second now counts as delay. After 3 s the relay reports no room, and fails `/healthz` and `/readyz`.

## Wrong guesses

- **That a relay can compare its own delay with the others' latest reports.** When all links filled at once, each relay saw its own delay rise a review before the news of the others', found itself slow, and refused devices for 4 s.
  It now judges itself by the least of its last three reports.
- **That a replica with no leader is lagging.** When a bare majority stalled, the survivor reported 700 ms and gave away devices as the stall ended. Elections, and time without a majority, no longer count.
- **That the worst shard's lag is the one to report.** That was the first version (`e829dc1d`). Among quick relays, a second's lag on one shard of forty would then move 15,000 devices, and each move delays all of a device's groups. We changed it by that arithmetic, with no run.
- **That a scene which passes is sound.** Three passed only by their seed. Two showed real faults: a refused device waited until its suggestion was stale, and a region's quota lapsed before a gateway's sweep had found its devices.
- **That lagging and having every leader go together.** A relay whose link from one leader is slow loses that leader for a moment, and so stalled after all.
