# A group that 0.1.0 opened to removals can lose its last admin

Bug: K19

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** A group in which release 0.1.0 let anyone remove, and only admins post, after the upgrade. HAWSER_OLD is the folder of that release's programs.

**Cause.** Such a group still has the rule by which anyone may remove an admin, and under that rule nobody succeeds her.

**Fix.** Devices and relays now judge every new request as if that rule spared admins, and the commit that ends an admin's place names her successor and replaces the rule.
Members still accept a commit under the old rule, so no verdict on an old log changes, and no mark in the commit is needed. The relay takes no more of those, but for a removal that it had accepted before the upgrade.

**Cost.** In such a group, a device of an earlier release cannot commit the last admin's departure, and stops reading at that commit until it is upgraded. [HC5](hc5-k19s-commit-stops-older-devices.md) has narrowed this.
A member and a captured relay together can still use the old rule, until an admin sets it again.

**Tests.** `where_an_earlier_release_let_anyone_remove_the_last_admin_is_spared_and_succeeded`. `where_anyone_may_remove_nobody_becomes_an_admin_by_removing_the_last` now expects that removal to be refused.
