# `hawser start` on a folder of 0.2.0 dates messages early

Bug: ZH5

Found by: the independent test of the fixes to clocks and restarts.

Open: Until `finish-upgrade`, `hawser start` dates messages early after a stop of over a day, and asks for `confirm-time`.

**How it showed.** A federation of `598afa08` is started by this release, and stopped for a weekend. Messages are then dated 64 hours early, and `start` says so.

**Cause.** XK2's fix follows a clock only if the skipped span can be logged, which needs the upgrade to be finished. `start` does not finish it.

**Fix.** None has been tried. Finishing the upgrade unasked would take away the way back.

**Test.** `audit/bugs/restores/zh5_start_on_a_folder_of_0_2_0_dates_messages_days_early.py` is expected to fail.
