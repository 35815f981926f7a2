# A newcomer's check of all members starts again with each command

Bug: HC7

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** In a group of 4,000, with an adder on `414cbc76`, the check took 27 s. After `send` had exited with 4, ten runs of `status` left the message queued.

**Cause.** What had been attested was not saved, and `status` stays for about 6 s. It came with A25's fix.

**Fix.** Each member is saved as it is attested, in one of 256 pages, which are deleted when the check ends. That costs 16 bytes for each member meanwhile.

**Test.** `a_newcomers_check_of_all_members_goes_on_where_the_last_run_left_it`.
