# Only the fixes of the unreleased work were kept

`4b984d6` followed `414cbc76`, failed CI, and was never released. Its history was lost, but its tree is commit `0cac4d30`, which is merged with the strategy `ours`. So it is in this history and changes no file. Never rebase over that merge.

## Why it failed

A test of cluster versions restarted a node inside the test's process, and could not lock the node's log. Another test in that file ran `cp`. A child holds copies of its parent's descriptors until it executes its program, and a `flock` lasts while any copy is open.
So the stopped node's lock outlived it for a moment. The node joins its disk threads as it stops, and nothing else in that suite started a process.
A small program that locks and closes one file 200,000 times was never refused alone, and was refused 25,627 times beside a thread that ran `true`. The test itself was not run again.

No test of the cluster's suite starts a process now, and the suites that do run each relay as a process of its own. They do open devices in their own process, but a device waits for its lock.

## What was ported

| | |
|---|---|
| Fixes, with their tests | N147, N437, N515, N570 (K16), N571, N580's test, N610 (I1), N611 and N650, and a part of N380 |
| Tests that had been eased | E2, E21 and E22, and `hoards.rs`. E3 and E10 are expected failures at their old limits (N613, N612). |
| Records | N436, N470, N516, N590, N630 and N631, and N670 to N673, which were noticed after its last commit |

Figures in those entries that name a commit after `414cbc76` are of the unreleased code. Its runs are in `0cac4d30`, under `journal/runs/`.

## What was left

- **Features:** direct conversations, rolling upgrades, backups of the directory, revoking operators, and the Debian package. N551, N662 and N664 were bugs of those alone.
- **Speed work:** prefetching, the write limit's probe, and N590's shorter timers. After those, `stampede.toml` on links of 7,000 packets gave no result within 280 s, which may have been their doing.
- **Evicting idle devices from full relays.** It was built for N436, and did not fix all of it. It has [since been ported](full-relays-evict-idle-devices.md).
- **Fixes that change a stored format for one case:** N490's and N630's. Each is a case of a wider rule.

## Leads that it left

- Hostile seed 186335903217776 fetches too much of strangers' groups (K8).
- `removed_victim.sh` with seed 23728 missed 32 messages, as 0.1.0 does. It is taken for X3, and was not traced.
- `talking.spec.ts` failed once (T2). Tests that go offline by emulation also fail in a network namespace that has only loopback, probably because the browser is offline there from the start.
- Nine relays on one core logged a quarter less under overload than 0.1.0 did, in one pair of runs.
- Enrolling two million devices makes relays report a stuck thread.
- A cold start makes about fifty syncs in a row (T8).
- The pause in referrals after a stall, and the window of 4 s for forwarding, have no tests.
- The checks `lagging_revocations`, `resumed_downloads` and `shared_downloads`, and the fuzzers `codes`, `lists` and `rolls`, are only in `0cac4d30`.
