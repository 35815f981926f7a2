# A removed admin kept her rights

Bug: A1

Found by: the independent review of `48cb672` (the sequencer; the promises, checked from outside).

**How it showed.** An admin was removed, and vanished from the list of admins that members saw. An ordinary member added her again,
and she removed the remaining admin.

**Cause.** Rights went by the policy's list of accounts alone, and no removal or leave changed that list.

**Fix.** One rule in `judge_commit`, which the relay and every member run: a commit that leaves an admin with no member must also set
the policy without her. Any committer may make exactly that change, which `Policy::after_removing` derives from the public tree. The rule
compares the members before and after the commit, so a reseat, a rejoin and a phone that is swapped in one commit cost an admin nothing.

Three ways around it are closed too:

- A policy may not list anybody new who is not a member, so a stale copy of the policy cannot restore her while she is away. A founder
  may still list people whom it has yet to add. Their rights end with their first membership.
- An accomplice could add another device of hers in the very commit that removes her. The leader refuses a commit that keeps an admin
  in that way once her removal as a person has been asked for, and an honest holder leaves such an addition out. Only the leader can
  check this, since a committer can omit a warrant that it does not need.
- She could leave first, so that the leader dropped her removal as a repeat, while an accomplice added her next phone in a turn that had
  begun earlier. The first version of this fix missed that. The leader now keeps the first removal that names the owner of a device that is only waiting to go.

For the relay's limits, striking an admin off is part of the removal, and not a change of policy. Nothing can put it off.

**Cost.** The protocol changes, as such a commit carries a GroupContextExtensions proposal. Members are shown the new rules. An admin
whose only device is revoked before her next is added must be promoted again. If she was the last, that is up to her
[successor](a13-a-group-outlived-its-last-admin.md). Removing an admin's device takes one pass over the tree.

**Tests.** `an_admin_who_was_removed_comes_back_as_an_ordinary_member`,
`an_admin_who_has_left_gets_no_rights_back_from_an_addition_or_an_old_policy`,
`an_admin_keeps_her_rights_while_any_device_of_hers_is_a_member`, `an_admin_whose_phone_is_swapped_in_one_commit_stays_one`,
`a_commit_that_removes_an_admin_and_sets_no_policy_is_refused`, `a_dismissed_admin_cannot_stay_by_leaving_while_an_accomplice_adds_her_next_phone` and
`an_accomplice_cannot_keep_a_dismissed_admin_in_office_by_swapping_her_phone`.

`no_dead_credential_has_any_power_in_any_history` used to list its three people as admins before any had an account, which is now
refused. It promotes each in the commit that adds them, so every seated device is still an admin's.
That change was checked independently, and is as strict. The test phone and the adversary now always attach the required policy. That
left no test of a commit without it, so one was added.
