# A restarted group's old history was left out

Bug: KA1

Found by: the review of the journal's known limits at `598afa08`.

**How it showed.** After a restart, the phone had the only copy of the old group's messages, and neither a backup nor a link took them.

**Cause.** The old group counts as removed, and so was not open.

**Fix.** That of [XF1](xf1-a-backup-leaves-out-whole-chats.md). The new phone lists the old group beside the new one.

**Tests.** `a_restarted_groups_old_history_is_in_backups_and_links`.
