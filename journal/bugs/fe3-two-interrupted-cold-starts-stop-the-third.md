# Two interrupted cold starts and an old disk stop the third

Bug: FE3

Found by: the simulator, on a lead of the independent checks after `5af2dfa2`.

**How it showed.** Of three nodes, two each held the mark of a cold start that no other had. They reported each other as diverged, and the cluster waited. It was not run on real relays.

**Cause.** A diverged node gives way only to a majority that differs from it, and the third node differs from neither. With no swap, the first leader has the best log, so the second mark follows its own.

**Fix.** The two logs had not diverged in the sense that matters. The second mark has a higher term than anything in the first log, and is at no later index, so Raft can tell their entries apart and replaces the first.
`have_diverged` now allows that, unless the first log knows the place to be committed. A saved commit index lags, so the majority rule of [SC2](sc2-newer-disks-on-a-majority-lost.md) still judges whether the second mark stands. No disk is set aside.

**Limit.** If the second mark is at a later index, the report cannot show that no term was used twice, and the operator still chooses.

**Test.** `two_interrupted_cold_starts_and_an_old_disk_do_not_stop_the_third` was an expected failure.
