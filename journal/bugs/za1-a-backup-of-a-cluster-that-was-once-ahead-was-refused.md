# A backup of a cluster whose time was once ahead could not be restored

Bug: ZA1

Found by: the independent test of the fixes to rollbacks and restores.

**How it showed.** The relays' clocks had been an hour fast while a device was revoked. With every clock right again, `admin restore` refused each later backup until that hour came.

**Cause.** The fix of RR3 dates a restore after all that is in its backup, and refused any step of over ten minutes.

**Fix.** Only the operator's clock and the file's date are held to that limit. If the backup's own entries are ahead, the new cluster's time is too, as the lost one's was.

**Test.** `a_backup_of_a_cluster_whose_time_was_once_ahead_is_restored`, and its script in `audit/bugs/restores`. That script's last step once enrolled somebody by a week's invitation in a cluster that was a month ahead, which fails with or without a restore. It now lengthens the invitation, as the guide says.
