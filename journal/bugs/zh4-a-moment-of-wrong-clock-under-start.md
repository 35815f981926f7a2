# A moment of a wrong clock under `hawser start` ended all invitations

Bug: ZH4

Found by: the independent test of the fixes to clocks and restarts.

**How it showed.** The clock was 100 days ahead for three seconds. No message was lost, but the federation's time stayed ahead, and new invitations had expired.

**Cause.** XU8's fix followed the machine's clock for up to a year at any time.

**Fix.** Once it has served, `start` takes a leap of at most three days for a sleep, and reports a longer one. A wrong clock at the start itself still puts the time ahead, as it always did.

**Tests.** `it_keeps_to_its_machines_clock_unless_that_leaps_by_days`, and `audit/bugs/restores/zh4_a_moment_of_wrong_clock_under_start_ends_all_invitations.py`.
