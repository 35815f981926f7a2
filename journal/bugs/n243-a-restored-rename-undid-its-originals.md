# A rename in a backup of release 0.1.0 undid its original's later one

Bug: N243

Found by: `audit/promises/backlogs.py queued_renames`, following a doubt of the authors.

**Cause.** That release sent a name as a message, and a queued one [becomes a wish](../decisions/names-are-group-state.md). Another member's later name refused that wish.
But a restored device cannot read its original's messages, so it missed a later name from there, and committed the old one.

**Fix.** Such a wish ends as unknown once the log shows a message of this device that it never had. The copy keeps the name before both until the group is next renamed, as any device does that missed a name of that release.

**Test.** `a_name_that_the_last_release_queued_is_not_set_again_from_a_backup`.
