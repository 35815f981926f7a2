# A restart added a lost handle's new owner, and said that it had not

Bug: UO2

Found by: the independent test of the operator's tools at `3a89e705`.

**How it showed.** Zoe is invited and added after the backup, and has not enrolled. After the restore her handle is given to a new account. The restart says "without zoe", and that account reads.

**Cause.** [YR3](yr3-a-restart-left-out-whoever-had-changed-phones.md)'s check of the account left out those who had yet to enrol.

**Fix.** It covers everybody whom a restart adds by name.

**Tests.** `a_restart_adds_nobody_who_has_been_given_the_handle_of_somebody_awaited`, and `audit/bugs/restores/uo2_a_restart_adds_a_lost_handles_new_owner_and_says_it_did_not.py`.
