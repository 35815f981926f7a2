# Goodput dips as a surge begins

Bug: N330

Found by: the author of [the queue at each leader](../decisions/one-limiter-for-each-resource.md).

Open: In the first seconds of a surge far beyond what the relays can carry, they log less than they could, and half as much or less if it is processor time that they lack; nothing is lost.

**In the simulator** the goal of 85% holds after the first two seconds only by the trial's capacity, which is three quarters of what the links could now carry. So the tests that pass ask for 64% of that, and every figure for `links` here is by that capacity. Three times the capacity for a minute gives a mean of 99% and a least of 88% on `links`, and 103% and 97% on `thread`.
In twelve seeds of `links 3 --seconds 5` the least was 88%, and so it was in three of `links 10`. That came with packed entries and with leaders that forward less.

**On real relays that share one core** it does not hold. Nine were offered 270,000 messages in 6 s. The runs of a row were side by side on a shared machine, and one build's runs differ by a quarter.
Each cell is thousands logged a second in the first 6 s, and the time until nine tenths were logged.

| 0.1.0 | Now | With a longer share for requests (`0375c780`) | With no window | With both |
|---|---|---|---|---|
| | 6.8, 22 s | 10.4, 18 s | 6.1, 22 s | 15.0, 19 s |
| 8.1, 21 s | 2.9, 24 s | 2.9, 26 s | | |
| 8.1, 20 s | 3.0, 29 s | 1.9, 28 s | | |

The same start sets the p99 of `links 0.6 --seconds 5 --flooder`, whose test allows 2 s. In 64 seeds it was 0.74 to 1.90 s. With the dice drawn in another order, by a build that woke the idle history thread more often, one seed in 16 had 2.07 s. That was not traced.

**Cause,** so far as it is traced. It is the start that is slow. Once phones have stopped adding to the backlog, both versions log about as much.

- Every message that a phone sends before it pauses is read and carried to its leader. 0.1.0 refused most of them at the gateway, and forwarded about 60% as many.
- A leader's node thread takes in all that has come, and then serves requests for 20 ms of the wall clock. Among dozens of busy threads that is little. In one run, leaders refused 58,000 of 111,000 forwarded messages and logged 14,000.
- The window opens slowly. After one late commit it is held to one and a half times the throughput, which was that of the idle second before.

**Tried.**

- Serving requests for twice as long as the rest of the round took. There were fewer refusals in all three pairs, but more was logged in only one, so it was removed.
- No window. Only together with that did the start improve, and removals then took up to 13 s and not 2.
- One message in flight, and not eight, while a record is overdue. One run showed no gain.
- Counting the present second in the throughput. **Kept.** On `links 0.6 --seconds 5 --flooder` the median of eight seeds' p99 fell from 1.5 to 0.95 s, but one seed stayed at 2.4 s. It was not measured on real relays.
- Three times the first window, until a commit is late. In three seeds of `links 3` the first two seconds had 65 to 68% either way, so it was removed. Those figures include [the round trip that confirms a leader](../decisions/a-majority-confirms-each-batch.md).
- [Forwarding small entries from a full leader](n613-overload-misses-its-goals-with-some-seeds.md). **Kept.** The first two seconds of `links 3` had 78 to 86% in 19 seeds.
  Twice the least rate then gave 87 to 94% in eight. That was not kept, as it doubles what every shard may put on a thinner link.
- [A fair rate for each shard](xp40-one-shards-window-collapsed.md) cannot help, as every shard was idle before the surge. The test still fails.

**Test.** `a_surge_is_carried_at_nearly_the_full_rate_from_its_start` is expected to fail. So is `goodput_never_dips_by_what_a_full_leader_could_send`: the trial's capacity is stale again, and against what the links could now carry the least is 80% at a load of 3 and 75% at 10, with means of 86%.
