# The last check of 0.2.0

Someone who wrote none of the product's code, but for N630's fix, checked [the promises](../../audit/promise-list.md) twice on 2027-01-08. The builds were optimised, without LTO.
The 32 cores had a load of up to 210 in the first pass and 700 in the second, in which the checks had priority. So no time here is a measurement.

**No run forked a group, let a removed device read, or left plaintext on a disk. Messages were missed only by M2 and M17, and by a poisoned member that was then removed.**

| Check | `414cbc7` | `ed4a292a` |
|---|---|---|
| `make audit` | All 20 held, seed 592119713 | All 20 held, seed 341770465 |
| `make promises`, with fresh seeds | 611 statements held | 679 held |
| Its failures by M2, M9, M17 and R21 | 8 statements | The same 8 |
| Its other failures, which are below | `surge.sh`; `cold_start.py down_for_days` with a `run_dir` | `removed_victim.sh`; `load.sh steady-month`; D112 in `insiders.sh`; `backlogs.py removals` |
| `make month` | Failed twice when starved. [Passed](../bugs/n147-the-months-check-takes-restarts-for-drift.md#the-fix) with priority and one more kill. | Not run |
| 17 reproductions of earlier bugs | Held. Two met an outdated web app, and held with a later build of both. | Not run |

## The other failures

| Check | What happened | Cause |
|---|---|---|
| `removed_victim.sh`, seed 23728 | **A victim that was offline, and was later removed, missed 32 messages.** | Taken to be [X3](../bugs/x3-a-poisoned-epoch-cannot-be-read.md), though which of its cases was not traced. That seed lost 64 to 117 for each such victim in four more runs, and 64 to 106 in all four of 0.1.0. |
| `load.sh steady-month` | Memory had not levelled off. | [N631](../bugs/n631-memory-grew-after-day-30.md), which is open |
| D112 | The test waited for a rejoin that never came. | That repeated in 3 of 200 runs. In the one that printed its epoch, the device had caught up, so it needed none. A first guess, that another member had signed the GroupInfo, was wrong. The test is unchanged. |
| `backlogs.py removals` | It stopped, twice, as a device had caught up too soon to show anything. | So it did with twice the backlog. With three times, all 21 statements held. |
| `surge.sh`, seed 803215030 | `hawser-load` now fails any wait of over 20 s, and this backlog takes minutes. | 0.1.0's sends waited for 180 s, against 123. The script now allows such waits, and fails if nothing is acknowledged for 10 s. |
| `down_for_days` | Relays that kept their votes did not wait for `resume`. | Only a cold start waits. The case now has no `run_dir`, and the guide says so. |

## New checks

All of these are now part of `make promises`, and held in the second pass.

| Check | Earlier seeds | Notes |
|---|---|---|
| `transports.py resumed_downloads`, `shared_downloads` | 827321416 | They found [N630](../bugs/n630-a-download-began-again-at-each-handover.md), which is fixed. |
| `regions.py lagging_revocations` | 484387005, 842970724, 154042685 | It first asked that a connection be gone in 15 s, and failed. A relay that hears a majority keeps it and withholds answers, and one that is cut off counts it while it closes. It now asks what SECURITY.md does. One revocation took 17 s, which is N380's wait. |
| `transports.py full_relays` | 845506160 | A sender waited up to 10 s for a place, and idle devices 101 s. |
| `operators.py` | 550925141, 448124962 | |
| `direct.py` | 368143610, 139734159, 516508628 | Offline, with a `--timeout` under 3 s, a first `send @PERSON` exits with 5 and queues nothing. The check now gives it 4. |
| `rolling_upgrade.py under_faults` | 412990171, 523508303, 744338676, 331838663 | The rollback won the race once, and the operator three times. |

`upgrade_steps.py` held from 0.1.0's binaries, at `e1d72b8b`.

**Not checked:** the rows that name only tests or other workloads. Among them is the bound on snapshots (D232), which no log was large enough to reach.

## Tests that others changed

| Test | As strict? |
|---|---|
| `restarts.py deposed` uses WebSocket | Yes. Its control wrote 50,123 bytes, and the deposed leader none. `load.sh deposed` has both transports. |
| The tests' clients pass over a busy relay's notices, pings, and the refusal of an earlier Post | Yes |
| D120's tests | Yes, for the new rule. The upgrade's test compares every file, where the deleted one compared one. |
| `after_three_seconds_a_lagging_relay_answers_only_the_devices_of_its_other_shards` | It times the 3 s better. It is **weaker** than as first written: it no longer asks that 17 devices stay, or that the relay has not stalled by the end. |

A second reader then went through the checker's own edits, and two more.

| Test | As strict? |
|---|---|
| `backlogs.py removals` has three times the backlog; `down_for_days` has no `run_dir`; the month has one more kill | Yes |
| A backlog's 16 writes are now 4 of commits and 12 others; `hoards.rs` asserts that nothing is refused | Yes |
| `surge.sh` | It asks more than at 0.1.0, and **less** than `hawser-load`'s rule that no send waits 20 s |
