# A relay whose snapshot hangs stays ready

Bug: C8

Found by: the independent test of the core at `414cbc76`.

Open: A relay whose snapshot hangs stays ready, and its log grows.

**How it showed.** A relay whose snapshot's sync hangs stays ready, and never trims its log again.

**Not reached.** No fix has been tried.

**Test.** [`c8_a_hung_snapshot_goes_unnoticed.py`](../../audit/bugs/core/c8_a_hung_snapshot_goes_unnoticed.py), expected to fail.
