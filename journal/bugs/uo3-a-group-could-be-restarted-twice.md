# After one backup was restored twice, a group could be restarted again

Bug: UO3

Found by: the independent test of the operator's tools at `3a89e705`.

**How it showed.** A second admin is away through both restores. He loses his settings, and his restart of the first group makes a twin, with a removed person in it.

**Cause.** [VR5](vr5-a-second-restore-lost-an-absent-members-settings.md)'s request to link the first group to its lost successor waited for witnesses, and nobody confirmed or repeated it.

**Fix.** It goes as confirmed. That group has been made, so the link seats nobody.

**Tests.** `a_group_whose_restart_was_lost_is_not_restarted_again_by_a_witness_who_was_away`, and `audit/bugs/restores/uo3_a_second_restore_leaves_the_first_group_to_be_restarted_again.py`.
