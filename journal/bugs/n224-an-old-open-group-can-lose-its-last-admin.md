# A group that 0.1.0 opened to removals lost its last admin when she left

Bug: N224

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

**How it showed.** Release 0.1.0 made such a group. After the upgrade its admin left, and `policy` said "admins: nobody". Before that, `policy` described the old rule in the same words as the new.

**Cause.** [Succession there](../decisions/anyone-may-remove-spares-admins.md) depends on a new value of the rule, which only a change of policy writes.

**Fix.** When the only admin of such a group leaves, her device first writes the new value, and the leave waits for that. `policy` now says what the old rule allows.

**Options.** Every admin's device could write the new value on upgrading. That would take away members' right to remove an admin unasked, and a program may have chosen the old value on purpose.
An admin who is leaving gains nothing by the change.

**What stays.** If the last admin is removed, revoked or expires, or two leave at once, the old rule works as 0.1.0 [designed it](a13-a-group-outlived-its-last-admin.md): nobody succeeds, and anyone may remove and post.
No admin is there to change the rule, and any member could have arranged the removal. The changelog gives the step that avoids this.

**Test.** `the_last_admin_has_a_successor_in_a_group_that_an_earlier_release_opened_to_removals` failed before.
