# Changes of policy undid each other

Bug: A2

Found by: the independent review of `48cb672` (the promises, checked from outside).

**How it showed.** Two admins ran `hawser policy` at the same moment, both commands exited with 0, and one change was gone. A change that
had been queued for days made a demoted admin an admin again.

**Cause.** The apps copied the whole policy, altered the copy and queued it. The device committed it whatever the policy had become.

**Fix.** The apps queue a `PolicyEdit`: the rules to set, and whom to promote and demote. It is applied to the current policy in each epoch
([`edit.rs`](../../crates/device/src/group/changes/edit.rs)). It is refused whole if a later commit has moved one of those things the other way, if it
promotes somebody who has gone or is going, or if it would leave no admin. `Wish::SetPolicy` is now a compare-and-swap: it is refused if the policy
changes otherwise first. [A3](a3-a-queued-addition-undid-a-removal.md) says how "later" is judged.

**Cost.** The saved form of a wish has changed. A commit that removes a device of one of the new policy's admins does not carry the policy, which
takes the next epoch. The web app no longer needs to be connected to change a rule.

**Tests.** `two_changes_of_policy_at_once_both_hold`, `a_queued_change_of_policy_promotes_no_demoted_admin`, `a_queued_change_of_policy_undoes_no_later_one`,
`a_devices_own_changes_of_policy_follow_each_other` and `a_group_is_not_handed_over_to_somebody_who_has_left`.

**A wrong reason.** The commit that removes an admin also changes the policy, so that admin's queued `SetPolicy` was refused as overtaken. It is now refused for the lost seat
(`a_removed_admins_copy_of_the_policy_is_refused_for_the_lost_seat`).
