# `restart` exited with 0, and did not name whom it could not add

Bug: XO5

Found by: the independent test of the operator's tools at `598afa08`.

**How it showed.** A member had enrolled after the backup, or his phone was revoked after the restore. `restart` left him out, exited with 0, and gave only a device's id.

**Cause.** The command looked at the new group's additions, which had usually ended by then. So a race decided the exit code: two tests got 10 now and then, one of them for a spare device whose owner was in the group.

**Fix.** The command compares the two rolls once the additions have ended, and exits with 10, naming each person who is missing and was not already listed as left out. That belongs in the library, with the rest of a restart's report.

**Test.** `a_restart_names_a_member_whom_the_relays_no_longer_know`, and `audit/bugs/restores/xo5_restart_exits_0_and_does_not_list_whom_it_left_out.py`.

**What is left** is ZA2: a restart that had to wait. The web app shows the same list, so by reading it has the same gap.
