# After a cold start, an interrupted roster fails in every row

Bug: B11

Found by: the independent test of upgrades at `414cbc76`.

Open: After a cold start, an interrupted roster fails in every row.

**How it showed.** A cold start makes an interrupted roster fail in every row, and trusts the clock of a clerk's phone.

**Not reached.** No fix has been tried.

**Test.** [`b11_clerks_after_a_cold_start.py`](../../audit/bugs/upgrade/b11_clerks_after_a_cold_start.py), expected to fail.
