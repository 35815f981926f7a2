# Some ordinary rosters are misread, with exit code 0

Bug: U7

Found by: the independent test of the public interfaces at `414cbc76`.

Open: Some ordinary rosters are misread, with exit code 0.

**How it showed.** Ordinary rosters are misread with exit code 0 and no warning.

**Not reached.** No fix has been tried.

**Test.** [`u7_roster_misreads.py`](../../audit/bugs/public/u7_roster_misreads.py), expected to fail.
