# A restart brings back somebody whose removal no connected device saw

Bug: BR1

Found by: the independent test of backups at `1804ba25`.

Open: A restart brings back someone removed since the backup, if only revoked, newer or absent devices saw that.

**How it shows.** After the backup, Ben removes Eve. Every disk is lost, and Ben's phone is revoked before it connects. Ana, who never read the removal, restarts the group with Eve in it, and nothing warns her. The same goes for a leave, and for a removal by a device that enrolled after the backup.

**Why it is not fixed.** No device that can still connect may know of it. Waiting for every member would narrow the case, but a large group would then never restart: see [the decision](../decisions/a-restart-waits-for-its-witnesses.md).

**Test.** `a_removal_that_only_a_revoked_device_saw_outlasts_a_restart` is expected to fail.
