# A group that outlived its last admin could remove nobody

Bug: A13

Open: When a group's last admin goes, the member with the lowest account id takes over, so a member who may add people can decide who that will be, by adding a friend or an absent person beforehand; keep two admins, or let only admins add.

**How it showed.** Once a group's only admin had left or been off-boarded, nobody could remove anyone or change the policy. If only
admins could post, the group was dead.

**Cause.** No rule covered a group with no admin among its members.

**Fix.** The commit that [strikes off the last admin](a1-a-removed-admin-kept-her-rights.md) must also do one of two things.

- If only admins may remove, it appoints the member with the lowest account id. In such a group an admin goes only by an admin's
  act, a revocation or an expiry, so no other member can bring a succession about. The authority draws account ids at random, so nobody
  can improve their own rank either.
- If anyone may remove, any member could bring it about, so nobody is appointed. Removals go on as before, and anyone may post.

If nobody was online to commit the last admin's departure, a device that stands to gain a right by it does not refuse its user. It has
the departure committed first.

An admin can no longer set a policy that leaves no admin among the members while only admins may remove or post.

| Other remedy | Why not |
|---|---|
| Refuse to remove the last admin | A revoked device must be removed before the group takes another message. |
| The committer succeeds | A hostile member can race for that turn. |
| The owner of the leftmost leaf succeeds | A member can take a blank leaf on the left, by rejoining or by adding a device. |
| The authority signs an appointment | It needs a new order and the offline key, and the group is stuck until the operator acts. |

**What is left.** Account ids can be read in the directory, so a member who may add people can see who would rank first, and add that
person. By default anyone may add. Choosing the member of longest standing would cure it, but the public tree does not show who that is. Only the relay
knows, and a relay must not be able to appoint an admin. The order of joining would have to go into the group's context, which has not been tried.

**Cost.** The successor is arbitrary, and may be idle or new.
An admin who cares should promote somebody before she goes. A group in which anyone may remove keeps its policy for good once its last admin has gone.

**Tests.** `a_group_whose_last_admin_is_off_boarded_can_still_remove_a_member`,
`the_last_admin_is_succeeded_by_the_lowest_account_wherever_its_leaf_is`,
`the_successor_can_act_at_once_although_nobody_was_online_to_commit_the_last_admins_leave`,
`where_anyone_may_remove_nobody_becomes_an_admin_by_removing_the_last`,
`a_committer_can_neither_keep_a_departing_admin_listed_nor_choose_the_successor` and
`an_admin_can_neither_promote_an_outsider_nor_leave_nobody_who_may_remove`. `whoever_goes_at_once_those_who_stay_agree_on_one_of_themselves_as_admin`
tries several departures at once. `a_member_who_may_add_cannot_choose_the_last_admins_successor` is expected to fail.

`audit/promises/operating.py` used to try one particular member of each such group. It now tries the one with the lowest account id.

In a browser, `web/tests/answers.spec.ts` shows that the successor can post.
