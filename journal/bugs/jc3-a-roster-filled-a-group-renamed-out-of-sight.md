# A roster filled a group that was renamed out of its clerk's sight

Bug: JC3

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** Eve removed the clerk, renamed her group "Payroll", added the clerk again and promoted her. The roster put Payroll's staff in it. A storage limit did the same.

**Cause.** FB4's fix looked for a rename in the timeline, and took its absence for proof.

**Fix.** `accept` and `rename` record the name, as a keyed tag. A roster fills somebody else's group only under that name, and no longer searches the timeline for it.

**Cost.** Having written in such a group is no longer enough: the clerk runs `accept` once on each device.

**Test.** `a_roster_fills_no_group_that_was_renamed_while_the_clerk_was_out_of_it`.
