# K19's commit makes older devices accuse the relay

Bug: HC5, GD1

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** One of two admins left a group that 0.1.0 had opened to removals. A member on `414cbc76` raised an alarm and stopped, and after upgrading went on only with `retry` or its back-off.

**Cause.** [K19](k19-a-group-that-0-1-0-opened.md)'s commit replaced the rule even if no successor was needed. `414cbc76` takes a new rule only from an admin. The back-off that followed was saved, and outlasted the upgrade.

**Fix.**

- The commit of a departure keeps the rule while another admin stays.
- An admin's device [replaces the rule](../../crates/device/src/group/changes/intents/succession.rs) in its own name when it is upgraded, and before it leaves. Under the new rule both releases name the same successor.
- An upgrade forgets every group's back-off.

That left an admin who was never upgraded. The independent test of the fixes at `211d478a` found two more cases (GD1): her leave was already queued when she upgraded, or she became the admin afterwards.
We argued that the group must either stop its older devices or have no admin for good. [An independent review](../runs/changed-checks-and-new-proofs-were-reviewed-again.md) saw a third choice, which ends all three cases.
While any member may run an earlier release, the commit names no successor, as those releases demand. [The successor is named later](../decisions/a-succession-waits-for-every-upgrade.md), once none does.

**Cost.** One more commit in each such group. After a deferral the group has no admin, and anyone may post, until each older device has been upgraded and has connected, or has been removed. Any member may remove one.
Where only admins add, nobody is added meanwhile. One case of [K19](k19-a-group-that-0-1-0-opened.md) is open again, which loses no message.

**Since then,** older devices are refused when they connect, and [the deferral is deleted](../decisions/no-succession-is-deferred.md).

**Tests.** `a_group_that_an_earlier_release_set_aside_is_read_as_soon_as_the_device_is_upgraded`. [GE2's script](../../audit/bugs/releases/ge2_a_deferred_succession_passes_over_the_named_heir.py) has a device of `414cbc76` outlast the last admin.
