# A large addition left its Welcomes with no tree

Bug: SD1

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** A day-old group added 3,000 people at once. One of them first connected 34 days later. It showed a gap, and missed messages of 15 and 0 days before.

**Cause.** A commit of over 1 MiB has its checkpoint logged apart. The fix for [FC2](fc2-a-welcome-outlasted-its-tree.md) told that from a silent group's renewal by the age of the last checkpoint, so after 12 quiet hours no tree went into key history.
Nor did one if key history had any tree of the group, although that could expire long before the Welcomes.

**Fix.** The entry says that a commit follows, and its tree always goes into key history. It is stored under the epoch that the commit begins, as its own epoch may have a tree already.
If that commit is lost with its leader, the tree serves the next.

**Cost.** One tree in key history for each such commit. It takes a new entry in sequencer format 13.

**Tests.** `a_welcome_in_a_large_commit_has_a_tree_for_as_long_as_it_is_kept` and `a_large_commit_that_is_lost_after_its_checkpoint_leaves_one_tree_for_the_next_epoch`.
