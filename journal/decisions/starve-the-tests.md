# Find flaky tests by starving them, and run the suites side by side

## The problem

A release was held up by one test that failed by chance, and `make test` took 490 s from cold against a limit of ten minutes.

## Starving them

We ran the suites that use real processes over and over on two cores, with 6 to 32 tests at once, on a machine whose load
was 130 to 500. At first 7 of 17 runs of `relays` failed. Most causes were in the product or the harness, not the tests.

| What failed | Why | Now |
|---|---|---|
| Any `hawser admin`, with no answer from any node | It connected, and then made its first key, which is slow. A node waits 2 s | It makes the key first |
| `hawser save --timeout`, of a file that the device had | Reading its own disk counted against the relays' time | It does not |
| History never left the log (4 of 167) | A snapshot was considered only when an entry was applied. If the last one was still being saved then, a quiet shard kept its log until the next entry | It is also considered at each tick (0 of 277) |
| `hawser admin wait` returned 0.1 s after an emptied node linked up | It took one peer's view | It needs each node's own word, and ready means repaired |
| Phones seconds late in a run of 60 devices | Their threads yield, and so were starved by other tests' relays | Small runs do not yield |
| The planted stale message was caught as P7 but not as P6 (3 of 148) | The attacker had one victim, and so one race to win | It has all ten (0 of 118) |
| "The workload ended before the operations did" | They took from 35 s to over 70 s, by the load | `scripts/operate` plays further rounds until they are done |
| The log was never trimmed past entry 50 (3 of 180) | The test was wrong: its 300 messages made 56 to 66 entries, as batching fell | It talks on until all 300 are trimmed |

One needed a fast machine instead: `hawser admin drain`, a moment after a start, found no node left to take devices. It
went by a peer that had not yet heard that the others were ready, and now takes their own word.

Two more were found by reading: a test that paced itself by sleeping, and one that took the nodes' agreed time, which
lags by a heartbeat's transit, for the wall clock.

**What is left.** The load harness plays in real time, and its drains have limits of 10 s and more. We did not raise
them. It still fails when its processes go unscheduled for 5 to 10 s at a stretch, which we saw only at loads over 400.

**A wrong guess.** We blamed the untrimmed log on the missed snapshot, which we had just found by reading. The nodes'
status showed that the test was at fault. The missed snapshot then failed another test twenty minutes later.

## Side by side

Cargo runs test binaries one after another, and the longest, `runs`, spends 97 s mostly waiting for the clock. On 16 cores
or more, `make test` now builds the tests beside the web app, and then runs in lanes: `runs`; `relays`, and after it the
browser and the lints; the cluster's simulations; and the rest. Whatever only computes runs at the lowest priority. A
smaller machine takes the lanes in turn, and `LANES=1` does so anywhere.

On 32 busy cores it took 257 s from a cold clone, and 98 s with everything built, where the Rust suites alone had taken
about 240 s in turn. On two cores, shared with other work, those take 15 minutes without their build.

`cargo nextest` would schedule more finely, but would have to be built first on every new machine. Selecting crates with
`-p` would build the dependencies again with other features. Neither was tried.
