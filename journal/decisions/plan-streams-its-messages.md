# The plan keeps seats and connections, and streams messages

**Problem.** Every machine must compute the same plan, and peak.toml has 2 million devices and 180 million sends.

**Decision.** Sends change nothing, so the plan is drawn in two layers. Seats, key changes and connections are drawn once and kept. Sends are
drawn against that timeline whenever they are read, each turn from a generator of its own. A useful side effect is that raising `traffic.rate` to find
capacity leaves all churn as it was. The generator is SplitMix64 and the mathematics `libm`'s, so no upgrade or platform changes a seed's plan.

**A wrong guess.** At first every part drew every turn's sender, because a group with nobody online must be drawn again and all parts must agree on
that. We guessed half a microsecond a turn. It was two, presumably in cache misses. Now the plan lists each group's *silences* once. Choosing the group then needs
no sender, and a part skips the turns of groups in which it has no seat.

| One core of a busy machine | Making the plan | Reading its sends | Memory |
|---|---|---|---|
| peak.toml, part 0 of 1,000, every sender drawn (c56e8e8) | 9.6 s | 193 s | 804 MB |
| The same, with silences | 11.8 s | 20 s | 804 MB |
| harbor-day.toml at 8 times its rate, whole (2.1 M sends) | 0.09 s | 0.74 s | 18 MB |

`cargo run --release -p hawser-workload --example plan -- workloads/peak.toml 0/1000` repeats it.

**Left as it is.** Each part still holds the whole timeline, which is most of those 804 MB.
