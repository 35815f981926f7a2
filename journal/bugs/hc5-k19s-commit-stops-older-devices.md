# K19's commit makes older devices accuse the relay

Bug: HC5, GD1

Found by: the independent test of the fixes at `c8a84c5a`.

Open: If the last admin of a group that 0.1.0 opened to removals goes before an upgraded device of hers has replaced that rule, members on an earlier release raise a false alarm, and stop there until they upgrade.

**How it showed.** One of two admins left a group that 0.1.0 had opened to removals. A member on `414cbc76` raised an alarm and stopped, and after upgrading went on only with `retry` or its back-off.

**Cause.** [K19](k19-a-group-that-0-1-0-opened.md)'s commit replaced the rule even if no successor was needed. `414cbc76` takes a new rule only from an admin. The back-off that followed was saved, and outlasted the upgrade.

**Fix.**

- The commit of a departure keeps the rule while another admin stays.
- An admin's device [replaces the rule](../../crates/client/src/group/upgrade.rs) in its own name when it is upgraded, and before it leaves. Under the new rule both releases name the same successor.
- An upgrade forgets every group's back-off.

**Cost.** One more commit in each such group, which members see as that admin's change of policy.

**Proof** for what is left. If the last admin is off-boarded or revokes her only device while the old rule stands, no admin can sign anything. `414cbc76` then accepts just one policy, which has no admin, and after that no other at all.
So the group either stops those devices until they upgrade, or has no admin for good, which is K19. We keep the first, as it loses nothing.

**Not reached.** The independent test of the fixes at `211d478a` found two cases that this proof does not cover (GD1). In one her leave was already queued when she upgraded. In the other she became the admin after her upgrade.
Her device could replace the rule ahead of that leave, and on becoming an admin.

**Tests.** `the_commit_of_an_admins_departure_does_not_change_who_may_remove`, `nor_does_that_of_the_last_admins_off_boarding_once_she_has_been_upgraded` and
`a_group_that_an_earlier_release_set_aside_is_read_as_soon_as_the_device_is_upgraded`. `nor_does_that_of_a_last_admin_who_was_never_upgraded` is expected to fail.

[An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) found that the proof does not hold: the group could go without an admin until all have upgraded. A stopped device also loses what expires before its upgrade.
