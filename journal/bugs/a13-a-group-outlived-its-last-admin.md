# A group that outlived its last admin could remove nobody

Bug: A13

Found by: the independent review of `48cb672` (the sequencer; the promises, checked from outside).

**How it showed.** Once a group's only admin had left or been off-boarded, nobody could remove anyone or change the policy. If only
admins could post, the group was dead.

**Cause.** No rule covered a group with no admin among its members.

**Fix.** The commit that [strikes off the last admin](a1-a-removed-admin-kept-her-rights.md) must also do one of two things.

- If only admins may remove, it appoints the owner of the member that has been in the group longest. Of several that were added together, the lowest
  account id wins. In such a group an admin goes only by an admin's act, a revocation or an expiry, so no other member can bring a succession about.
  Whomever a member adds ranks behind her and everybody else who is there.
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

**Seniority.** The first version of this fix went by account id alone. Ids can be read in the directory, so a member who may add people could see who would rank first, and add that
person. To rule that out for every order of departures, each member must know the order of all arrivals, and so must each newcomer.

The MLS engine now keeps with each leaf the epoch in which its member joined. Relay and members derive that from the commits alone, so no commit carries it. An Update, a rejoin
and a reseat keep it. A newcomer gets the epochs with the tree, and checks them against a Merkle hash in the signed GroupInfo, so a relay cannot alter them. The relay refuses a
commit whose GroupInfo has the wrong hash.

| Other place for it | Why not |
|---|---|
| The group's context | At 8,000 members, every addition and removal would carry 16 KB or more, and every message's signature would cover that. |
| A short line of heirs in the policy | Its vacancies would have to be filled by some other rule, which a member could steer. |
| An extension in each leaf | A key package is signed before its epoch is known, and any member can reseat another. |

**Cost.** The successor may be idle. An admin who cares should promote somebody before she goes. Seniority belongs to a device, so a person who replaces
all of theirs starts again. A group in which anyone may remove keeps its policy for good once its last admin has gone, which [a later rule](../decisions/anyone-may-remove-spares-admins.md) prevents.

The three attackers that put a wrong external key in a GroupInfo now leave its other extensions in place, or the relay would refuse them at once.

A tree has 8 more bytes for each member, a GroupInfo has 35 more, and a commit takes one more hash for each node that it changes. A client on another MLS library must keep the
epochs and put their hash in its GroupInfos. That took 25 more lines in the one on `mls-rs`, whose assertions are unchanged. Devices' stores and relays' checkpoints have new formats.

**Tests.** `a_group_whose_last_admin_is_off_boarded_can_still_remove_a_member`,
`the_last_admin_is_succeeded_by_the_lowest_account_wherever_its_leaf_is`,
`the_successor_can_act_at_once_although_nobody_was_online_to_commit_the_last_admins_leave`,
`where_anyone_may_remove_nobody_becomes_an_admin_by_removing_the_last`,
`a_committer_can_neither_keep_a_departing_admin_listed_nor_choose_the_successor` and
`an_admin_can_neither_promote_an_outsider_nor_leave_nobody_who_may_remove`. `whoever_goes_at_once_those_who_stay_agree_on_one_of_themselves_as_admin`
tries several departures at once. Seniority is shown by `a_member_who_may_add_cannot_choose_the_last_admins_successor`,
`members_succeed_in_the_order_in_which_they_joined`, `neither_a_rejoin_nor_a_reseat_changes_who_is_senior` and `a_relay_cannot_change_who_is_senior`.

`audit/promises/operating.py` used to try one particular member of each such group. It now tries the one with the lowest account id, as they were added together.

In a browser, `web/tests/answers.spec.ts` shows that the successor can post.

**Checked independently,** by reading. The three attackers still put a wrong external key in a GroupInfo that the relay takes, and the tests that use them assert what they did. The member on `mls-rs` keeps its assertions, and
now derives the hash without Hawser's engine, so it checks more. Commits, replays, checkpoints, supplied trees and Welcomes all derive the epochs or check their hash, so no member alone and no relay alone can change them.

The group's context does not cover them. So a captured relay and a member together can give false epochs to a device that takes a new tree, and it then disagrees about the next succession. [The agreement code now shows that](n103-forged-seniority-had-the-same-code.md).
