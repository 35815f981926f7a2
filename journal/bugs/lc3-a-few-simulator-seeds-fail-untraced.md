# A few of the simulator's seeds fail, untraced

Bug: LC3

Found by: runs of the simulator while the fixes after `e8b29c23` were being made.

Open: About one seed of the simulator in a thousand fails, untraced: a new device is seated late, or a change is reported as unknown or refused without cause.

| Seed | How it showed |
|---|---|
| 3402, with `--people`, at `a8b41e44`; one of 3,000 | A new device had no seat after 90 s. The only member's Turns may have gone to a dead session. |
| 5031, with `churn,people,strict,days,backups`; one of 1,200 | A phone reported an unknown outcome, with no gap. JB2's fix may be too cautious for a restored copy. |
| 52, with small disks, on an intermediate build | An addition was refused as `WrongEpoch`. |
| 29, with sending ahead, on an intermediate build | A message was called saved, and the checker found no record of it. **This may be a loss,** or the checker's fault about revoked devices, which has since been mended. |

**Not reached.** No fix has been tried.

**Test.** None, as each change to the protocol gives a seed another course. `make soak` looks for more.
