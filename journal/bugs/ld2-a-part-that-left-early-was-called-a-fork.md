# A part that ended its overtime early made a run look forked

Bug: LD2

Found by: `make test` at `1cc87e4`.

**How it showed.** On a machine with a load of over 400, three parts ended their overtime after 6, 9 and 10 s. The merge said *forked*, with 14 deliveries owed.

**Cause,** by reading. A part stopped once its own devices were idle. The others were still sending and committing, and its devices never read that.

**Fix.** Parts cannot hear each other, so each stays for the whole overtime, as it does for the drain.

**Cost.** `--overtime` lengthens every run, and the test by about 50 s.

**Test.** `overtime_shows_that_what_was_owed_was_not_lost_and_the_run_still_fails`, unchanged, which met the case only by chance.
