# `hawser start` on a folder of 0.2.0 dates messages early

Bug: ZH5

Found by: the independent test of the fixes to clocks and restarts.

**How it showed.** A federation of `598afa08` is started by this release, and stopped for a weekend. Messages are then dated 64 hours early, and `start` says so.

**Cause.** XK2's fix follows a clock only if the skipped span can be logged, which needs the upgrade to be finished. `start` does not finish it.

**Fix.** A log of version 6 cannot hold a skipped span, but it has a list of its stops, and a sweep can be told what to keep. Under `hawser start` every stop is put on that list, and the leader holds each sweep back by their lengths. Finishing the upgrade unasked was rejected, as it would take away the way back.

**Cost.** Such a log forgets a stop once it is older than the retention period, and history then ages by it. So a leap is declined, with the usual warning, if it would at once put a stop of over a week out of mind.

**Tests.** `nor_does_it_under_hawser_start_before_the_upgrade_is_finished`, and `audit/bugs/restores/zh5_start_on_a_folder_of_0_2_0_dates_messages_days_early.py`.
