# A minority from a lost period did not rejoin

Bug: SC5

Found by: the independent test of the operator's tools at `e8b29c23`.

**How it showed.** (a) On a disk that was 60% full, the archive that was set aside left no room to rebuild. (b) After the list had grown from three nodes to five, two founders never set their data aside.

**Cause.** (a) Both copies of the shared history took room. (b) Only the voters of a node's own, older list could outvote it.

**Fix.** (a) A rebuilt file that equals the one which was set aside is a hard link to it, so nothing need be deleted. If the lost period alone fills the disk, status names the folder. (b) [The other side's list counts too](../decisions/cold-starts-mark-the-log.md).

**Cost.** While such a folder exists, each write to the archive first looks for its twin there.

**Test.** `a_file_that_an_archive_which_was_set_aside_has_too_takes_no_more_room` and `founders_from_a_lost_period_are_outvoted_by_a_list_that_has_grown_since`.
