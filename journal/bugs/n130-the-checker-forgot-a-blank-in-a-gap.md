# The simulator misplaced the messages that followed a refused file in a gap

Bug: N130

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** With `HAWSER_HARSH=replace,io,days,edge` and `--small-disks`, seeds 56155812918302 and 56155812919263 failed P3: a reader had a message one record later than its sender was said to have it.

**Cause.** The sender's records had expired before it saw them, so it named no record, and the check counted them out from the log. One was the blank in place of a file for which the relays had no room, and the check did not count that. The devices were right.

**Fix.** The check counts that blank. It still compares every message's record and epoch.

**Cost.** None.

**Test.** Both seeds fail without the fix and pass with it. They are not pinned, as any change to a core disturbs them.

**Checked independently,** by reading. It excuses nothing. If it counted a blank that was not there, a later message would be placed wrongly, and the run would fail.

**A second check.** By reading, the check is as strict as before. A device reports a refused file only once the log has its blank, so exactly one of its records is passed over, and only inside a gap.
No assertion was removed or given a wider excuse.
