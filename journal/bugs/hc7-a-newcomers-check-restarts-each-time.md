# A newcomer's check of all members starts again with each command

Bug: HC7

Found by: the independent test of the fixes at `8495624a`.

Open: Somebody whom an earlier release added to a very large group sends nothing until one command has stayed connected for half a minute or so.

**How it showed.** In a group of 4,000, with an adder on `414cbc76`, the check took 27 s. After `send` had exited with 4, ten runs of `status` left the message queued.

**Cause,** by reading. What has been attested is not saved, and `status` stays for about 6 s. It came with A25's fix.

**Not reached.** No fix has been tried.

**Test.** [`hc7_a_newcomers_check_restarts_each_time.py`](../../audit/bugs/attesting/hc7_a_newcomers_check_restarts_each_time.py), expected to fail.
