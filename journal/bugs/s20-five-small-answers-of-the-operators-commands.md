# Five small answers of the operator's commands are wrong

Bug: S20

Found by: the independent test of the operator's tools at `414cbc76`.

Open: Five small answers of the operator's commands are wrong.

**How it showed.** Five small ones, each a case.

**Not reached.** No fix has been tried.

**Test.** [`s20_small_ones.py`](../../audit/bugs/operator/s20_small_ones.py), expected to fail.
