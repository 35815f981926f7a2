# Clerks' commands and `enrol` can exit with 5 after the change was made

Bug: J7, F17, F12

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Clerks' commands and `enrol` can exit with 5 after the change was made, and cannot then be repeated.

**How it showed.** A clerk's link fails once the relays have logged her request.

**Not reached.** No fix has been tried.

**Test.** [`f12_clerk_loses_an_answer.py`](../../audit/bugs/leads/f12_clerk_loses_an_answer.py) and [`j7_exit_5_after_the_change_was_made.py`](../../audit/bugs/record/j7_exit_5_after_the_change_was_made.py), expected to fail.
