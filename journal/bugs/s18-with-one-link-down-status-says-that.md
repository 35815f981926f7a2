# With one link down, status says that writes have stopped

Bug: S18

Found by: the independent test of the operator's tools at `414cbc76`.

Open: With one link down, status says that writes have stopped, and leadership never settles.

**How it showed.** With one link down, leadership goes back and forth for ever, and status says that writes have stopped while they go on.

**Not reached.** No fix has been tried.

**Test.** [`s18_one_lost_link_flaps_for_ever.py`](../../audit/bugs/operator/s18_one_lost_link_flaps_for_ever.py), expected to fail.
