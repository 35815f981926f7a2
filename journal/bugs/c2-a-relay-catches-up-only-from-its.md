# A relay catches up only from its neighbour

Bug: C2

Found by: the independent test of the core at `414cbc76`.

Open: A relay catches up only from its neighbour, even if that one's disk has hung.

**How it showed.** A relay fetches only from its region's other relay, however slow or hung that one's disk is. Three minutes a case.

**Not reached.** No fix has been tried.

**Test.** [`c2_sick_neighbour.py`](../../audit/bugs/core/c2_sick_neighbour.py), expected to fail.
