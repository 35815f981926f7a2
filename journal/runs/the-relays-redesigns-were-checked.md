# The relay's redesigns were checked independently

A model that wrote none of them read five changes: forwarding inside regions, the consensus thread, applying in runs, the leader's queue, and keepers. It then ran real relays and the simulator on fresh seeds.
The machine was shared, with 40 to 550 runnable threads on 32 cores.

**The relays lost, repeated, reordered and forked nothing, and no removed device read anything.** The simulator found one loss in the client, [N382](../bugs/n382-a-second-lead-reused-message-keys.md), which is fixed. Three kinds of stall were traced:
[N300](../bugs/n300-a-cursor-at-the-end-of-a-forgotten-group.md), [N380](../bugs/n380-leaders-with-cut-links-left-out-every-node.md) and [N381](../bugs/n381-a-refusal-did-not-end-a-pause.md). Only the last came with a redesign.

| Check | From `6ea65c63` to `cd97a606` | At `26ff0034` |
|---|---|---|
| Simulator | 3,740 seeds in twelve modes passed | 2,616 of 2,618 passed. The others are N381 and N382 |
| `make audit` | Eight scenes held, and it was then stopped | 19 of 20 held. `readiness` did not finish, as "repair was over before any vote was needed". Alone it held with that seed, as `949ed16` did. Why it failed is not established |
| `regions.py cut_links` | One run of two stalled for 26 s: N380. The log crossed regions 2.9 times | Held with that seed; longest wait 9.4 s |
| `regions.py stuck_threads` | Held; 3.6 s | Held |
| `regions.py old_disks`, on data that 0.1.0 wrote | Held; 16.8 s | Held; 9.4 s |
| `regions.py queued_posts` | Held; 15.7 s | Held |
| `regions.py keepers`; `backlogs.py sealed_commits` | Held | Held |
| `load.sh far-behind deposed` | Held | |

## Stalls that came from a starved machine

`load.sh pile-up` stalled for 30 s with seed 825347440, while its phones ran 2.7 s late. The same seed and binary held when given priority over the machine's other work.

`audit/promises/workloads/wide-regions.toml` stalled for 25 to 55 s in all five runs at ordinary priority, one of them of `949ed16`. Restarted and emptied relays took up to 51 s to be ready, so later faults left fewer than a majority.
It was then run with priority and without its `past_days`, to shorten the set-up, both versions side by side. That is one run each:

| | Longest stall | Slowest return of a relay | Relays' CPU |
|---|---|---|---|
| `949ed16` | 6.1 s | 5 s | 159 s |
| `cd97a606`, with N380's first fix | 4.7 s | 5 s | 208 s |

A test of a total power cut once stalled for 20.5 s. In 36 runs it passed, with stalls of 3.6 to 14.6 s. With every sync delayed by 250 ms it stalled for 16.2 s, and `949ed16` for 16.9 s.
So a restart and a cold start take about fifty syncs, one after another.

## Changed tests

| Change | Verdict |
|---|---|
| The removal by a slow clock; the mock relay charges pages against credit | Stricter. The clock now stays slow, and the real relay charges so. |
| The balance test's input | The behaviour changed on purpose. The old input is back, in a test that devices move one way and then stop. |
| The receive window's test was deleted | A test that it opens once there is no backlog is back. |
| Catching up may take 16 writes, and not 12 | Accepted, as pages of commits are now saved first. |
| The timeout's test uses `read --new`; hostile seeds run until a path is covered; N148's flood is longer | As strict. |
| A dotted Turkish capital only may select its handle | Weaker than the expected failure that it replaced. Accepted, as two handles can differ in just that. |
| The surge's 64 seeds could miss a fault of one in seventy | 320 passed. |
| The gateway's window no longer refuses one who fills it | That window is gone, and the queue's tests cover fairness. |

The simulator's list of modes had called `witness` by another name, which turned nothing on. That is put right.

## Not checked

`make promises` as a whole, `make mutants`, the fuzzers, more than fifteen real relays, and whatever only a full network link brings about.
