# Nobody could be removed from a group that a program of an earlier release founded without admins

Bug: XK5

Found by: the independent test of keys and clocks at `598afa08`.

**How it showed.** At `f1688e7b`, a program founded a group with `remove: AnyoneSparingAdmins` and no admins. After the upgrade, `remove` exited with 3: "nobody can be removed until the last admin has a successor". No successor could be named either.

**Cause.** That release marked a [deferred succession](../decisions/no-succession-is-deferred.md) by giving the relays' copy of the policy that very form. Members name a late successor only if their own copy says `Anyone`.

**Fix.** A leader that finds the mark looks at the members' policy, in the group's tree. No deferral leaves that in this form, so if it is, the group was founded so, and removals are judged as it says.
Nothing is logged, so no format changes. To let members name a successor there would have forked the group from devices of 0.2.0.

**Cost.** In a group with the mark, a removal that finds the leader without the tree is put off until that is loaded. A leave is not.

**Tests.** `anyone_is_removed_from_a_group_that_was_founded_to_spare_admins_and_has_none`, and `audit/bugs/membership/xk5_nobody_can_be_removed_from_a_group_founded_without_admins.py`, which needs the programs of `f1688e7b`.
