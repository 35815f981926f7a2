# A group that 0.1.0 opened to removals could lose its last admin

Bug: K19

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A group in which release 0.1.0 let anyone remove, and only admins post, after the upgrade. HAWSER_OLD is the folder of that release's programs.

**Cause.** Such a group still has the rule by which anyone may remove an admin, and under that rule nobody succeeds her.

**Fix.** Devices and relays now judge every new request as if that rule spared admins, and the commit that ends an admin's place names her successor and replaces the rule.
Members still accept a commit under the old rule, so no verdict on an old log changes, and no mark in the commit is needed. The relay takes no more of those, but for a removal that it had accepted before the upgrade.

That commit stopped devices of earlier releases ([HC5](hc5-k19s-commit-stops-older-devices.md)), so while the group had any, the succession [was deferred](../decisions/a-succession-waits-for-every-upgrade.md).
Anyone could post meanwhile, and for good if no member that saw the deferral stayed. Now [none is deferred](../decisions/no-succession-is-deferred.md). One that was is ended by the first member to read it, or by `policy --promote`.

**Cost.** A member and a captured relay together can still use the old rule, until an admin sets it again.

**Tests.** `where_an_earlier_release_let_anyone_remove_the_last_admin_is_spared_and_succeeded`. `where_anyone_may_remove_nobody_becomes_an_admin_by_removing_the_last` now expects that removal to be refused.
`the_successor_is_named_although_no_upgraded_member_that_saw_the_admin_go_is_left` was the expected failure, and now has a member ask. `the_first_member_to_read_a_deferral_ends_it` covers the rest.
