# One round trip, power cuts and the package, and what is left

This covers the work after `6eddcf09`. Each design has its own entry.

## Measured on a quiet machine

harbor-day over WebSocket on 32 cores, alternately, with fresh seeds and the `bench` profile. `c3802ba0` has collectors, and none of the later gains. Every promise held.

| | `f1688e7b` | `c3802ba0` |
|---|---|---|
| Excess p50, ms | 86.1, 82.5, 82.2 | 11.6, 10.6, 10.9 |
| Excess p99, ms | 109.5, 100.9, 101.1 | 29.2, 24.4, 33.5 |
| Join p50, ms | 900, 870, 864 | 725, 716, 726 |
| Longest removal, ms | 423, 386, 595 | 343, 345, 341 |
| Relays' CPU, s | 393, 353, 344 | 401, 377, 393 |
| Frames, millions | 1.14, 1.20, 1.20 | 1.37, 1.39, 1.39 |

Everything else ran in the simulator, or on a machine at a load of 100 to 300. There `failover.toml` stalled for 29.5 s and broke P2 and P14, and `region-out.toml` stalled for 16 s. That the load caused those was not shown.
`slow-relay.toml`, forty-light, the peak and a rebuild of 10 GB have no result.

## Independent checks

| Of | Found |
|---|---|
| [Collectors and reads](trying-to-break-collectors-and-reads.md) | A fork, CO1, which is fixed. A leak in a design for newcomers' checks, which was withdrawn unmerged |
| [Cold starts](trying-to-break-cold-starts.md) | CS3, a fork that is fixed in part. CS4 is open, and two others are fixed |
| [Direct conversations](trying-to-break-direct-conversations.md) | DM2, which is fixed, and DM3 |
| [The promises](checking-collectors-and-the-changed-checks.md) | No loss, leak or fork under 199 faults, before those fixes. Six checks had become weaker, and still are |

Nobody else has checked the fix of CS3 or its changed tests, the audit's wait in `Relays.mend`, or two tests that were restaged because a quiet group's commit needs no Turn: `waits.spec.ts` and `an_old_removal_does_not_strike_someone_who_has_been_added_again`.
The changes to slow relays and to devices' moves have had no reader who tried to break them.

## Written, and not merged

| Branch | What | Why not |
|---|---|---|
| `phones` | The daily check in pages that go together; rotating as typing begins; page loads in `hawser size` and in the load generator | Its last commit, which removes the leak, was never built |
| `direct` | One set of actions for the three apps, generated types for the web app, and calls for bots | Its test of bots does not pass yet |
| `pulse` | Turns that visit only busy shards | Not measured |
| `pulse-gather` | One leader for each region at light load, which took simulated frames from 128,000 a second to 59,000 | Its test on thin links fails with collectors |
| `moving` | Tunnels round a cut link, for N380 | Six tests fail |

## Not begun

A newcomer's check, fewer lasting trees, N631, one interface for both histories, merging the checkers, a reader of ARCHITECTURE.md, rolling upgrades and backups.

## Leads

- A leader whose link is full, with 32 KiB uncommitted, falls back to two round trips. That may trip at the peak.
- A relay that runs 3% of the time still held 7 devices after 10 s. The 134 deliveries that the peak left owed are unexplained, though two ways to stay behind were found and fixed.
- Joins took about 3 s at the median while a region was out.
- N613 dipped to 84% once with collectors, and overload with pauses had a p99 of 2.25 s on one seed of 40. N470 shows on 7 seeds of 30.
- A follower that is resumed with its memory can panic in `raft`, where it should halt.
- In `blackout.toml` one phone did not dial for 23 s.
- The installed guides link to files that the package does not have, such as the claims of security and the journal.
