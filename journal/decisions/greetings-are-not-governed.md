# Greetings are kept out of the write limit

Handshakes have since been [paced after all](handshakes-are-paced.md), from a share of their own.

## The problem

A ramp on three relays failed: 137,189 deliveries were owed when its 35 s drain ended, and came 10 s later. The same code then passed on other VMs. But the counters
of that run showed the drain's shifts dialling a relay 9,000 times a second, its tunnel 90% busy, and history flowing at a third of its best rate whenever
[the governor](govern-the-way-out.md) had cut the limit. So we slowed one relay with six busy loops, and got the same failure, with 298,543 owed. All figures here were measured, one run each.

Handshakes fill the link, and the governor cannot slow them. It cuts what it can, nearly to its floor. A Challenge, a Ready and the Heads then counted as live traffic, which is
served first, so the devices with nothing to fetch spent the limit that those with a backlog needed. `4208939` had stopped charging the handshakes, but not these three writes.

## Options

- **Pace handshakes, from a share of their own.** This would protect the link. But under a limit live traffic takes all that is spare, so the devices of a dead relay would be let in at a few hundred
  a second, and each would dial again meanwhile. We did not build it.
- **Give greetings a lane that is neither charged nor held.** A write is held so that more may gather in it, and nothing gathers behind a Challenge. We chose this.

| One relay of three slowed | History all sent after | Catch-up p99 | Verdict |
|---|---|---|---|
| Before | 39 s | 1.27 s | Failed |
| Greetings free, on the same VMs | 28 s | 0.62 s | Held |
| And [fewer needless cuts](govern-the-way-out.md#a-starved-processor), on others | 11 s | 0.35 s | Held |

**What it costs.** Only processors and the lobby bound a storm of handshakes, as before, and now of its greetings too. It can still make a link drop packets.

`a_storm_of_handshakes_on_a_full_link_takes_nothing_from_catching_up` greets twenty devices on real sockets with one write's allowance, and a stopped clock. It guards `4208939` too.

## Wrong guesses

- **That it was a regression.** The later code passes too, unless a relay is slow. The earlier run had other VMs, and its scale of 13.33 made another plan than 13.3333333.
- **That 3,670 devices were behind.** That is nearly every offline device of the part. Once any phone hears news, all that have not visited since are counted.
- **That the phones' processors ran out.** In the runs that passed they were full for ten seconds, and then half idle.
