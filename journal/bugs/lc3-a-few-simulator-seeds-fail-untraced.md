# A few of the simulator's seeds fail, untraced

Bug: LC3

Found by: runs of the simulator while the fixes after `e8b29c23` were being made.

Each change to the protocol gives a seed another course, so a seed fails only at its own commit.

## A new device had no seat after 90 s

Seed 3402, with `--people`, at `a8b41e44`.

**Cause.** The group's only member had left a silent link, and its old node still named that session as online. That node answered the leader first, so each Turn went to the dead session.
The wasted turn put its owner in back-off, and the leader then forgot her live session. That repeated until the node dropped the link, after 180 s.

**Fix.** [A device's sessions take turns](../../crates/sequencer/src/scheduler/search.rs), and the untried one outlasts the back-off. Additions that are handed to another member had the same fault.
With only this change, the seed takes the same course until the live session gets a Turn, and passes.

**Test.** `a_members_dead_session_does_not_keep_its_live_one_from_seating_a_new_phone`.

## Two seeds of builds that were not recorded

Seeds 29 and 52 passed at each of five commits from that time, so we soaked old commits for the same symptoms. That these had the same causes is an inference.

**A saved message was not found** (29, with sending ahead). At `73f1de01`, 6 of 1,800 seeds showed this. We read two, 352 and 445 with `lead`. In each a device had a later message acknowledged ahead of its backlog, and was then revoked.
It rightly called the earlier ones saved, as the log takes a sender's messages only in order, but could not name their records. The checker looked for such records only after a gap.
With only the checker of `6b4268e3`, which finds them in the log, all six pass. Nothing was lost.

**An addition was refused as `WrongEpoch`** (52, with small disks). At `a69e76e6`, seed 574 of 600 showed this. A member asked twice for a new phone, and one commit added that and removed the old one.
That is [EC2](ec2-an-addition-was-refused-by-its-own-commit.md), which is fixed and has a test.

## Seeds that were traced earlier

In 5031, with `churn,people,strict,days,backups`, a phone reported an unknown outcome with no gap. At `5af2dfa2`, four of 3,560 seeds failed. In one a sibling's decline left a group hidden, as in DC6. In one the checker had lost a founder whose phone was restored.
Two were like 5031: a device read a removal of over 30 days ago, and rightly could not rule out a later seat that had been forgotten. With those mended, the same seeds passed at `e6414bd8`.
