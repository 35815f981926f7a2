# A few of the simulator's seeds fail, untraced

Bug: LC3

Found by: runs of the simulator while the fixes after `e8b29c23` were being made.

Open: Three seeds of the simulator have failed, untraced: a new device was seated late, a change was refused without cause, and a saved message was not found.

| Seed | How it showed |
|---|---|
| 3402, with `--people`, at `a8b41e44`; one of 3,000 | A new device had no seat after 90 s. The only member's Turns may have gone to a dead session. |
| 5031, with `churn,people,strict,days,backups`; one of 1,200 | A phone reported an unknown outcome, with no gap. JB2's fix may be too cautious for a restored copy. |
| 52, with small disks, on an intermediate build | An addition was refused as `WrongEpoch`. |
| 29, with sending ahead, on an intermediate build | A message was called saved, and the checker found no record of it. **This may be a loss,** or the checker's fault about revoked devices, which has since been mended. |

**Traced since.** At `5af2dfa2`, four of 3,560 seeds failed. In one a sibling's decline left a group hidden, as in DC6. In one the checker had lost a founder whose phone was restored.
Two were like 5031: a device read a removal of over 30 days ago, and rightly could not rule out a later seat that had been forgotten. With those mended, the same seeds passed at `e6414bd8`.

**Not reached.** The other three rows did not come back, and were not traced.

**Test.** None, as each change to the protocol gives a seed another course. `make soak` looks for more.
