# A group that 0.1.0 opened to removals can lose its last admin

Bug: K19

Found by: the review of the project's own records at `414cbc76`.

Open: A group that 0.1.0 opened to removals can lose its last admin.

**How it showed.** A group in which release 0.1.0 let anyone remove, and only admins post, after the upgrade. HAWSER_OLD is the folder of that release's programs.

**Not reached.** No fix has been tried.

**Test.** [`k19_last_admin_of_an_old_group.py`](../../audit/bugs/leads/k19_last_admin_of_an_old_group.py), expected to fail.
