# A relay lingered for 5 s after its clock went back

Bug: CB1

Found by: one failure of `no_leap_of_a_minority_of_clocks_expires_anything`.

**Fixed.** It lost nothing, and only delayed the restart.

The relay noticed the setback and closed its links at once, but exited 5.0 s later. That is how long it waits for its other threads after a failure, so one of them had not ended. We did not find which. A wait that was worked out across the setback would last 40 days there.

No thread's timers can be trusted then, so the relay now waits for none. That is no worse than being killed. The test is `no_thread_is_waited_for_once_the_clock_has_gone_back`.
