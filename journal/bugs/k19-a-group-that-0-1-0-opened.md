# A group that 0.1.0 opened to removals can lose its last admin

Bug: K19

Found by: the review of the project's own records at `414cbc76`.

Open: A group that 0.1.0 opened to removals can lose its last admin.

**How it showed.** A group in which release 0.1.0 let anyone remove, and only admins post, after the upgrade. HAWSER_OLD is the folder of that release's programs.

**Cause.** Such a group still has the rule by which anyone may remove an admin, and under that rule nobody succeeds her.

**Not reached.** No fix was built. Giving that rule a successor would change the verdict on commits that are already in logs. Having an admin's device change the rule by itself does nothing for a group whose admin is removed before she next connects.
A fix needs a mark in the commit that chooses the rule, which relays demand of new commits only.

**Test.** [`k19_last_admin_of_an_old_group.py`](../../audit/bugs/leads/k19_last_admin_of_an_old_group.py), expected to fail.
