# An admin who was over her quota could not finish a removal

Bug: JA1

Found by: the independent test of the record against every promise at `414cbc76`.

**How it showed.** With nobody else online, `remove` exited with 4, and `admin halted` said that she had sent no commit.

**Cause.** The quota refused every commit, even on a turn for a removal.

**Fix.** [Nothing that ends access, or reads, waits for hours](../decisions/leaving-and-reading-are-never-put-off.md). Such a person is given a turn for the removals alone, as a suspended one is, and the quota lets that commit through.

**Test.** `a_person_who_is_over_her_quota_commits_her_own_removal_of_another`.
