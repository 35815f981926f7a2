# Asks started replays of trees without limit

Bug: N47

Found by: not recorded.

**How it showed.** After a change of leader, one device sent an empty Ask to each of 1,500 groups, and the leader began to read and replay the tree of every one. Replays go ahead of other jobs,
and a node refuses everybody's commits once it has 2,048 jobs.

**Cause.** An Ask has its group scheduled, which needs the tree. That load was charged to nobody. A Post to a halted group did the same.

**Fix.** A load that a request starts is charged to its sender's ration of the workers, by the size of the tree. Once that is spent, a request that would start another is put off for 200 ms.
Each device may always have one load, so a thief cannot keep the owner from changing a group.

At first that put off removals too, and the group went on taking messages that their targets could read. A removal needs no tree to take effect, so those of an Ask that is put off are now
logged as a departure at once, which halts the group. A removal whose tree is merely slow to load, as behind other people's, used to wait for as long as that took. It is now logged after the usual 1.5 s.

**Cost.** A device that asks for changes in many groups at once, whose trees the leader does not hold, has them loaded a few dozen at a time, or one at a time if they are large. If those are removals, each group is halted until its tree is there.

**Tests.** `asks_across_many_groups_start_only_one_persons_share_of_loads`, `a_removal_takes_effect_although_its_asker_has_used_up_the_quota_of_loads` and
`a_removal_takes_effect_although_its_groups_tree_is_slow_to_load`.

Checked independently, by attack: logging the removals at once brought a new bug, [N104](n104-stale-removals-were-logged-behind-a-commit.md), which is fixed. No fault was found in the charging of loads.
