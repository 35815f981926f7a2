# The write limit reads the wrong count of dropped packets

Bug: O9

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: The write limit reads the wrong count of dropped packets.

**How it showed.** The write limit, while an interface that no relay uses drops packets.

**Not reached.** No fix has been tried.

**Test.** [`o9_interface_drops.py`](../../audit/bugs/outside/o9_interface_drops.py), expected to fail.
