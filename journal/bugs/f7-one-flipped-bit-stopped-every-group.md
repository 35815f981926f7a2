# One flipped bit stopped every group

Bug: F7
Found by: the independent test of leads at `414cbc76`

After a flipped bit in one group's index, or in one old message under a limit, `read`, `send` and `remove` failed in all groups.

**Cause.** The transaction that saves the device also opened the index and the oldest entries, and failed with them.

**Fix.** Whatever finds a group's index damaged makes it afresh from the timeline, and goes on. An entry that does not open reads as a gap, or as an unknown outcome if it ended an operation. A damaged copy of a file is fetched again.

**Cost.** Timers are only in the index. Those of the damaged block are made again from the read mark: a read message counts from its own time, and any other is unshown. Damage to SQLite's own structures is not mended.

**Test.** `a_damaged_index_is_made_afresh_by_whatever_meets_it` and `a_damaged_entry_reads_as_a_gap_and_can_be_trimmed`.
