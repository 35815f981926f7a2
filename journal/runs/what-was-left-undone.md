# What was left undone, and the leads that were not followed

This covers the work since `f1688e7b`, and replaces the lists in [the entry before it](edges-upgrades-and-what-is-left.md).

## Work that was lost

That entry's unmerged branches were kept on one machine, and are gone. History on a new phone, backups and 32,768 seats were written again. Confirmed notices, Spanish and Arabic, and tunnels for N380 were not.
Paths that are not merged now go in [`tried/`](../tried) as patches.

## Not built

- **For people:** confirmed notices, other languages, onboarding by a steward, polls, pins, voice notes and forwarding.
- **A new kind's state does not reach a new phone.** A parcel of earlier history carries only words, files and reactions, so a poll would have to change that too.
- A fix for the leak [RV1](../bugs/rv1-a-revocation-is-known-before-its-list.md), which was traced last of all.
- The five checkers of promises are still five.
- Edges do not share out backlogs among themselves.

## Missed

| What | Needed | Measured | Cause |
|---|---|---|---|
| The peak with edges, excess p99 | 300 ms | 664 ms, on an earlier build | [Links and load machines](where-the-time-goes.md#what-stands-in-the-way) |
| `harbor-day`, deliveries a CPU-second | 1.3 times `f1688e7b`'s | About 0.96 times | No function has over 1% of the consensus thread |
| `slow-relay.toml`, late deliveries | 2% | 16%, in one run on a busy machine | Not traced |
| A storm among 24,000, removals | 1.5 s | [1.7 s, and no drain finished](storms-among-24000.md) | The generator binds the drain |
| `make month` | Passes | [Its rule on memory fails](../bugs/n631-memory-grew-after-day-30.md) | The allocator keeps pages. It has no verdict since that was cut by a third |

## Not measured

- The worst morning at any real size, and `peak-loss.toml`.
- The peak on busy hosts since its fixes, and any of those fixes by itself on many machines.
- The day's first send and a newcomer's, among 8,000 on forty relays.
- A rebuild on forty relays or on real disks, and two million devices returning to a restored cluster.
- `scripts/mutants`, and the soaks of overload, the log and the archive. [The other long checks](the-long-checks-before-0-2-0.md) ran before history, backups and the larger groups were merged.
- The fuzzers `earlier` and `backups` have never run under `cargo fuzz`.
- The Docker image, the units under a running systemd, `cargo install --git`, and any real phone.

## Leads

The first two may be more than delays.

- **Two newcomers had not entered a group of 24,000** at the end of two storms, one of them after 110 s online.
- **`blackout.toml` stalled sends for 96 s** on a starved machine, and has had no quiet run since.
- At the peak over WebSocket, a few messages were seen by nobody for two minutes.
- The month's checker calls it a loss when a message expires, as its plan lets one device stay away for over 30 days.
- The browser's test of linking once had not ended after 100 s. It then passed 38 times.
- N436's two scenes take 18 and 19 s of their 20, where they took 16 and 17.
- With one leader a region, `replication.toml` will probably miss its goal of an even load.

## Checks that changed, and that nobody else has read

- History from a revoked phone is now taken in the taker's first week, so that test uses an older taker.
- The simulator's restart accepts any failure as telling the user. The cost of `LastKnown` was set from its measurement.
- The test of unfinished frames divides the new budget into 256 pieces, as it did the old.
- The limits of the test in which a region is behind were set after its first runs.
