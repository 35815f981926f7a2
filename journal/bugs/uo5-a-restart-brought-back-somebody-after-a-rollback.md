# After a rollback and a restore, a member who saw somebody go sent to her

Bug: UO5

Found by: the independent test of the operator's tools at `3a89e705`.

**How it showed.** Cy removes Eve. Every disk is rolled back, and the others go on for three epochs. After a backup, a restore and a restart, Eve reads what Cy sends.

**Cause.** A member checked the new group only if it had read as far as the restarter. A higher epoch was taken to include a lower one, though they were on different branches.

**Fix.** A device remembers the last 128 people whom it saw go from each group, and holds its messages if one is back, whatever the epochs. If the restarter had read further, she may have been added again on purpose, so it only asks its user. The others still write to her, as they have since the rollback.

**Cost.** Up to 1.3 kB a group, which is written with each commit that ends a place. A member who missed a deliberate return is asked once.

**Tests.** `a_member_whose_removal_of_somebody_was_rolled_back_sends_nothing_to_her_after_a_restart`, and `audit/bugs/restores/uo5_after_a_rollback_a_restart_hides_a_removal_from_its_witness.py`.
