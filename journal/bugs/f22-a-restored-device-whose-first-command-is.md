# A restored device whose first command is refused does not rejoin

Bug: F22

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: A restored device whose first command is refused does not rejoin, and loses messages.

**Not reached.** No fix has been tried.

**Test.** [`k9_rolled_back_disk.py`](../../audit/bugs/leads/k9_rolled_back_disk.py), expected to fail.
