# Names and mentions that date from 0.1.0 can be wrong

Bug: K23

Found by: the review of the project's own records at `414cbc76`.

Open: Names and mentions that date from 0.1.0 can be wrong.

**How it showed.** What release 0.1.0 wrote, after the upgrade. HAWSER_OLD is the folder of its programs.

**Not reached.** No fix has been tried.

**Test.** [`k23_leftovers.py`](../../audit/bugs/leads/k23_leftovers.py), expected to fail.
