# After a rollback, a person's devices keep different block lists

Bug: B2

Found by: the independent test of upgrades at `414cbc76`.

**How it showed.** The relays were restored from a backup that lacked two of the phone's blocks. The tablet then blocked Zed. The phone showed Zed's group, and its next block erased his.

**Cause.** The highest version won. The phone's was ahead of the relays', so it neither heard their list nor offered its own, until it overwrote theirs.

**Fix.** Lists are [merged](../decisions/answers-belong-to-the-person.md). Ready brings the relays' whenever its version differs, and a device offers again whatever that has lost.

**Test.** `blocks_that_the_relays_have_lost_are_merged_with_later_ones`, `a_device_that_misses_a_change_asks_for_the_whole_list`.
