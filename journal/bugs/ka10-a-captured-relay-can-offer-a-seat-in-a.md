# A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup

Bug: KA10

Found by: the review of the journal at `598afa08`. What follows is of that commit.

Open: A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup.

- **What.** A captured relay can offer a seat in a restarted group to a phone that was revoked after the backup
- **Harm.** Leak
- **Recorded in.** `runs/trying-to-break-backups.md:22`
- **Evidence.** Inferred

**Fix.** None has been tried.

**Test.** None yet. It was found by reading, and has not been shown on real programs.
