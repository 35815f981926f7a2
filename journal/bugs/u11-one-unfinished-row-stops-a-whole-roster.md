# One unfinished row stops a whole roster

Bug: U11

Found by: the independent test of the public interfaces at `414cbc76`.

Open: One unfinished row stops a whole roster.

**How it showed.** One row with a problem stops all the other rows of a roster.

**Not reached.** No fix has been tried.

**Test.** [`u11_one_row_stops_a_roster.py`](../../audit/bugs/public/u11_one_row_stops_a_roster.py), expected to fail.
