# A group that 0.1.0 opened to removals can still lose its last admin

Bug: N224

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

Open: A group in which anyone could remove under 0.1.0 is left with no admin, and lets anyone post, if its last admin goes before running `hawser policy GROUP --remove anyone` again.

**How it showed.** Release 0.1.0 made such a group. After the upgrade its admin left, and `policy` said "admins: nobody". Before that, `policy` described the old rule in the same words as the new.

**Cause.** [Succession there](../decisions/anyone-may-remove-spares-admins.md) depends on a new value of the rule, which only a change of policy writes.

**Why it is not fixed.** An admin's device could make that change by itself, but it would also take away members' right to remove an admin unasked, and a library program may have chosen the old value on purpose. The changelog gives the step.

**Test.** `the_last_admin_has_a_successor_in_a_group_that_an_earlier_release_opened_to_removals` is expected to fail.
