# A restart loses the order of succession

Bug: WO2

Found by: the independent test of the operator's tools.

Open: If a restarted group's last admin is off-boarded with no `--successor`, or leaves from a phone that never had the frozen group, her successor is arbitrary among those whom the restart seated.

**How it showed.** The admin of four restarted groups leaves. The same person succeeds in all, though each had another member of longest standing.

**Cause.** Standing is the epoch of joining, and one commit seats them all.

**Fix, for a leave.** Each device keeps the frozen group's first 128 people in order, through any number of restarts. Before the last admin leaves, her device promotes the first of them who is still there. That is an ordinary commit, which members of 0.2.0 take.

**Why the rest stays.** If she is off-boarded, or her device never had the frozen group, the commit that ends her place names the successor. Every member checks that name against the public state alone, as the least pair of joining epoch and account id, and one of 0.2.0 refuses any other unless the authority has named her. So the order must be in the joining epochs, which takes a commit for each old epoch. That can be thousands, and members check only the first for people who had gone ([VR3](vr3-a-restart-added-a-leaver-past-the-hold.md)). Carrying the order in the group becomes possible once 0.2.0 need not run beside this release.

**Tests.** `the_member_of_longest_standing_succeeds_an_admin_who_leaves_a_restarted_group`. `and_one_who_is_off_boarded` is expected to fail, as is the like case of `audit/bugs/restores/wo2_a_restart_loses_the_order_of_succession.py`.
