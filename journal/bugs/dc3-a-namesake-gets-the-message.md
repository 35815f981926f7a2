# A stranger's request got a message that was meant for its namesake

Bug: DC3

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** Her group had been renamed and her phone restored from before that. `send NAME` posted in an unanswered request of that name.

**Cause,** by reading. JC1's fix left her group with no name to match, and former names were looked at only if nothing matched.

**Fix.** A former name refuses the command unless an accepted group fits.

**Test.** [`dc3_a_namesake_gets_the_message.py`](../../audit/bugs/carrying/dc3_a_namesake_gets_the_message.py).
