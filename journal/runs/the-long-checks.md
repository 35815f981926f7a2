# The long checks

CI runs none of these. They ran on a shared 32-core machine at loads of 25 to 320, at a low priority, and so were often starved.
**They found three bugs, which are fixed:** [TK1](../bugs/tk1-a-device-that-enrols-misses-a-siblings-entry.md), [TK2](../bugs/tk2-a-conversation-that-was-only-found-is-listed.md) and [TK3](../bugs/tk3-a-saved-commit-of-a-lost-branch-is-never-refused.md), a regression.
**`make month` and `make promises` have still not passed, and most of what follows is of `3a89e705`, before the last fixes.**

## What ran

| Check | Code | Result |
|---|---|---|
| `make audit`, seed 206145298 | `3a89e705` | All 20 runs held. |
| The simulator: 300 seeds of `--people --direct`, 200 each of `--people` and plain, 100 each of `--hostile` and `--edges`, 60 of `--small-disks` and 20 crowds | `3a89e705` | Four failed: TK1, and the three faults of the simulator below. |
| `--people --direct` again | With those mended | Two of 3,073 failed, both by TK2. |
| The same | With TK2's fix | None of 1,186 failed. **The 20,000 that were wanted did not fit,** at 0.3 to 3 seeds a second. |
| `make promises` | `3a89e705` | 27 of its 38 parts ran, counting each workload. 628 statements held, and **it failed,** as below. |
| `make month`, with its disks in memory | `3a89e705` | **It failed.** The load rose from 30 to 300, and the phones were 5.6 s late at p99. The median delivery went from 0.12 s to minutes, and the backlog never cleared. Two devices were told of expiry, which was not traced. Memory stayed between 397 and 407 MB from day 12 to 34, but that says little, as few backlogs were read. |
| All 20 fuzzers, for a minute each from no corpus | `a8d1e50c` | None found anything. They ran 5,000 to 3.8 million inputs each. Their lock file was stale. |
| `backlogs.py rollback_of_saved_commits`, in a debug build | With TK3's fix | It held. |

**Not run:** `make mutants`, whose patches applied at `3a89e705`; the soaks of `--upgrade`, overload, the log and the archive; `make bugs`; and of `make promises`, `forty.py`, `attacks.sh`, `insiders.sh`, `rolling_upgrade.sh`, the four runs with run directories, and the workloads `stale-neighbours`, `tiny-and-split` and `wide-regions`. `rolling_upgrade.py` has not run since it came to share `load_in_parts.py`. The other script that does, from `598afa08`, held at `06dce360`.

## What broke in `make promises`

| Script | What broke | Cause |
|---|---|---|
| `cold_start.py` | Four statements | R21, which is open. |
| `surge.sh` | A stall of 136 s, and changes of up to 87 s | PD3, within what `verdict.py` allows it. |
| `backlogs.py` | A device stopped after a rollback | TK3. |
| `alerts.py` | A relay did not serve `hawser_edge_ready` | The check: only edges have that. It now asks an edge for that one, and holds. |
| `poison.sh` | Stalls of 37 and 30 s in two of its runs with faults, though every message was read | **Not traced.** The load was 230. |
| `load.sh steady-month`, seed 354352480 | A stall of 22 s, changes of up to 131 s, and p99 rose from 1.0 to 7.7 s | **Not traced.** The load was 230, and the phones were 225 ms late at p99. Memory levelled off. |

`slow-voter` and `regions.py`, which failed [the last time](the-long-checks-before-0-2-0.md), held.

## Checks that were wrong, and were replaced

An independent reader found the first fair, the third slightly looser but right, and the last too loose, so it was narrowed. The first three are in `world/phones.rs`, `people/direct.rs` and `people/oracles.rs` of the simulator. Each seed takes the same course as before up to its fault.

| Check | Seed | Fault | Now |
|---|---|---|---|
| The simulator's invitations | 238251609142055 | They counted five nodes, nine days after two had gone, so a new phone never had a quorum. `hawser invite` takes the list from the cluster. | They count no more than are left. |
| Its oracle of direct conversations | 134849921731453 | It asked the device where a queue had moved, which a device forgets once it is offered a seat in the first group. | It then follows the device's events. |
| Its oracle of seats | 134849921731480 | It took a start that awaits a seat for a seat, if its state was `ended`. | It asks whether a seat is awaited, whatever the state. |
| `record/checker.py` (UW6) | 7701 | It crashed on earlier history's reactions, and took that history for messages that the device had decrypted. | Earlier history must be as others read it, or as its author last edited it, and of epochs in which its owner had a device. A device may show a deletion whose record only its owner's other devices have. That seed's record holds. |

## Checks that were restored

| Check | Now | It fails if |
|---|---|---|
| N412's test, and that of a store of 0.1.0 | Both call `migrate` | That skips its indexing |
| D100 (KE3) | It has its settled case again | A device ignores a list that it has seen with a revocation |
| Claims | One wave has its own row, at 1 MiB logged and 13 held | Each is logged four times |
| `readiness` (KE14) | A relay that votes must have logged all that any had applied. It looks ten times as often | Its history is doctored. **No planted bug has made it fail:** a relay that kept its old id crashed first, and a leader that gave the vote at once was not noticed, perhaps as catching up on loopback is too quick |
| EE3's test (KE17) | Unused invitations outlast a rolling restart | A relay voids those from before its start |
| BK5's script (KE17) | It is back unchanged, with `leave`, and holds. EE4's and DE2's cases were already in `bk3_ee4_de2_…py` | Not tried |
| The `stalls` soak (KE28) | It must hang up, and have backlogs suspended. KA1, KA3 and KA8 have tests by now | `stalls` is left out |
| Overload (KE11) | Against what links now carry, the least goodput is 75 to 80%. That is an expected failure of [N330](../bugs/n330-goodput-dips-as-a-surge-begins.md) | |

**Left as they were.** D100 still does not ask that an uninformed member leave the thief out, as such a member must now seat a due phone. Of KE22, the 90,000 moves are under the 90,800 that evening out the delays would take, and the other two limits are still fitted. KE27 was not worked on.
**Of KT1 to KT12, no cause was found.** KT1 and KT2 have the runs above. The rest were not run.
