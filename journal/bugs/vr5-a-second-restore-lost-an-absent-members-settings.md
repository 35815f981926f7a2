# A second restore of one backup lost an absent member's settings

Bug: VR5

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** A group is restarted after each of two restores of one backup. A member who was away has two groups of one name, and no `disappear` in the new one.

**Cause.** The second restore forgot the first restart, and nobody asked about the first group.

**Fix.** A restarter also reports the groups that hers continues, as in [RS3](rs3-a-second-restore-stalls-a-restart.md).

**Test.** `audit/bugs/restores/vr5_a_second_restore_of_one_backup_loses_an_absent_members_settings.py`.
