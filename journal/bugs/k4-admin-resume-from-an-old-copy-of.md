# `admin resume` from an old copy of the folder could fork a group

Bug: K4

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** Three founders were imaged, and replaced. Three days later, with the new nodes out of reach, a second operator booted the images and ran `resume` from her older folder. An epoch got a second commit.

**Cause.** The folder was the only evidence, and nothing showed that it was old.

**Fix.** No folder can show that, so the command [asks the operator](../decisions/a-full-restart-waits-for-the-operator.md). If the list has expired, it refuses, says when the disks last ran, and wants the day on which the cluster did, as `--last-ran`.
It refuses disks that are older than that. New nodes take a day to become a majority, so disks of that day know most of the present ones.

**Cost.** One more flag after a long outage. An operator who gives a false date can still make a second cluster, as with `declare-dead`.

**Tests.** `a_cluster_that_was_down_for_days_resumes_at_the_operators_word`. It, `a_folder_that_missed_the_end_of_a_change_resumes_the_cluster` and the audit's `down_for_days` now give the new flags.
