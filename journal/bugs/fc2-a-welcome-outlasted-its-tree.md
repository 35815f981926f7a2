# A Welcome outlasted its tree

Bug: FC2

Found by: the independent test of the fixes at `bf903d15`.

**How it showed.** A device was added two hours after an upgrade, and came back 34 days later. It showed a gap, and missed messages of 15 and 0 days before.

**Cause.** The group's last checkpoint was recent, so the commit brought none. But an earlier release had logged it, so it was not in [key history](../decisions/key-history-outlasts-messages.md).
By reading, a group's first commit had the same fault if it was over 1 MiB, as its checkpoint is then logged apart.

**Fix.** Each checkpoint's mark says whether it is in key history, and a commit brings a checkpoint unless the newest is. One that is logged apart goes there too, if the group has none.

**Cost.** One more tree in key history for each group that is silent for a retention period before it has any there.

**Test.** `a_welcome_just_after_an_upgrade_outlasts_the_earlier_releases_checkpoint`.

At first every checkpoint between commits went into key history if that had no tree of the group. Silent groups' renewals then kept full disks full, as `expiry_frees_full_disks_however_many_silent_groups_there_are` showed. Now only one within 12 hours of the last does.
