# A repeated `finish-upgrade` left no note

Bug: VO2

Found by: the independent test of the fixes to the operator's tools.

**How it showed.** If the run that raised the version was interrupted, its repeat noted nothing, so `status` would miss a later rollback, as in ZA6.

**Cause.** Only a run that raised the version noted it.

**Fix.** Every run that ends does.

**Test.** [The first case](../../audit/bugs/pilot/vo2_a_repeated_finish_upgrade_leaves_no_note.py).
