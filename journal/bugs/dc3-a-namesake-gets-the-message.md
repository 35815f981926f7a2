# A stranger's request got a message that was meant for its namesake

Bug: DC3

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** Her group had been renamed and her phone restored from before that. `send NAME` posted in an unanswered request of that name.

**Cause,** by reading. JC1's fix left her group with no name to match, and former names were looked at only if nothing matched.

**Fix.** A former name refuses the command. See also [VD1](vd1-a-namesake-still-gets-the-message.md).

**Test.** `a_name_that_is_known_to_be_replaced_picks_no_group`.
