# One large commit in a quiet group kept its whole shard's history for 59 days

Bug: R10

Found by: the independent review of `48cb672` (stored history; the sequencer).

## How it showed

A group was silent for 29 days, and then made one commit of over 1 MiB. Another group's record in the same shard was kept for 58 days. Any member could do that with an empty commit and
a Welcome of junk, and with a group in each shard could fill every disk.

## The cause

A commit brings a checkpoint of the tree if one is due, but a large commit did not, as the two might not fit one entry of the log. Its epoch then rested on the checkpoint from 29 days before, which
had to be kept for 30 days more. History expires by the shard, oldest first.

## The fix

If a checkpoint is due and the commit is large, the leader [first logs](../../crates/sequencer/src/sequencer/commits.rs) the tree of the epoch that the commit ends, as an entry of its own. So no epoch rests on a
checkpoint that was more than 12 hours old when it began. The commit is not refused or delayed by a round trip, and an invalid one logs nothing.

## What it cost

One checkpoint that the next commit would have brought anyway. No format has changed.

## Tests

`one_large_commit_does_not_keep_other_groups_history_from_expiring`, `a_large_commit_in_a_quiet_group_does_not_hold_back_the_expiry_of_its_shard` and
`the_tree_after_a_large_commit_is_found_once_the_older_checkpoint_has_expired`.
