# A slow or full relay refers its devices to a better one

[A later rule](relays-compare-delays.md) has replaced this one.

## The problem

A device chose a relay of its region at random, and stayed. So one slow relay in forty decided the p99, and a relay that had restarted stayed nearly empty.

## The choice

Only the relay knows that it is slow. A phone cannot tell that from its own network, and phones that each acted on a list of loads would all choose the same relay.
So each relay times how long the last device waits for a new record, and four times a second tells its region that, and how many devices it has. It sends a *Referral* to a few
devices, which dial the relay named and keep their link until that answers, as they already do to come home from abroad. No answer depends on any of this.

| Rule | Why |
|---|---|
| From 40 ms of lag it loses up to 8% of its devices a second, but only to relays under 20 ms | If all are slow, nothing moves |
| With a quarter more devices than another, and 64, it sends up to 2% a second | Chance alone moves nobody |
| Those paces are shared among all that would send to one relay | No herd |
| A relay that was slow takes none for 30 s, and nor does one at 90% of its limit | No swinging |
| A device stays in its region, and obeys once in 10 s, unless its user is waiting | A hostile relay gains little |

## What it gains, and costs

[`ramp.toml`](../../workloads/machines/ramp.toml) on nine VMs at `123293f`, with eight busy loops on one. One run each, on the same VMs. The figures are the share of deliveries over 100 ms late.

| Sends/s | 4,500 | 9,000 | 12,600 | 16,200 | 19,800 | 23,400 | 27,000 | 30,600 | 34,200 | 37,800 | Excess p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `balance = false` | 0.35 | 1.1 | 3.8 | 5.2 | 7.7 | 8.7 | 14 | **13** | 23 | 30 | **309 ms** |
| With referrals | 0.14 | **0.70** | **0.73** | **0.52** | **0.37** | **1.5** | 12 | 35 | **12** | 23 | 541 ms |
| The same, with no loops | 0.01 | 0.05 | 0.07 | 0.09 | 0.09 | 0.64 | 0.50 | 1.1 | 15 | 34 | 406 ms |

Capacity rose from 4,500 to 19,800. The slow relay went from 4,790 devices to about 2,000, and got none back.

**Past capacity it is no help, and can hurt.** The two relays that took those devices filled their links two steps sooner, and a full link drops packets where a starved processor only delays them.

Among nine healthy relays it moved nobody during the ramp. Among forty it referred 16,000 of the 160,000 online, and **capacity stayed at 40,000**, as the others had little room to spare.

`failover.toml` kept every promise with it, on one busy machine, and no fault stalled sends for over 2.4 s.

It does not move devices between regions, or make room in a region that is full. The simulator does not make referrals. A model of a region tests the rules, and the client's tests a move.

## Wrong guesses

- **That a fixed pace is gentle enough.** In the model, a small relay lost so many while its median caught up that it was refilled 30 s later. The pace now falls with its devices. The runs on nine above came before that.
- **That a relay may begin as if it had been quick.** A slow one was sent devices in its first second.
- **That the slowest VM is what binds at forty.** It is not the only thing.

## Later: when every relay is late

With a peak relay's load on [nine VMs](the-write-limit.md), one relay held records for 800 ms while the others of its region took 30 to 110. Neither was under 20 ms, and both were over 90% full, so the rule above would have moved nobody.
A relay now loses devices also to any with a fifth of its lag, and takers may be 96% full. With a quarter plus 10 ms, the model's one quick relay was made slow.
The model's case of "all slow" had lags of 2,430, 480 and 270 ms, which should now move devices. It has 750, 480 and 270 instead.
