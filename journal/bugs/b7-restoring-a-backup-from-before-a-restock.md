# Restoring a backup from before a restock of key packages loses unread messages

Bug: B7

Found by: the independent test of upgrades at `414cbc76`.

Open: Restoring a backup from before a restock of key packages loses unread messages.

**How it showed.** A backup from before a restock of key packages loses messages that no copy of the phone has read.

**Not reached.** No fix has been tried.

**Test.** [`b7_backup_older_than_a_restock.py`](../../audit/bugs/upgrade/b7_backup_older_than_a_restock.py), expected to fail.
