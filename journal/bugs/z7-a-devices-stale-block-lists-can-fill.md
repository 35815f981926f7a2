# A device's stale block lists can fill the links between relays

Bug: Z7

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A device's stale block lists can fill the links between relays.

**How it showed.** A stale BlockList of five bytes is answered with the whole list, of 55 KB, over the lane that carries the log. The links between relays have 1 Gbit/s each way (MBIT=N changes that). One person's DEVICES (4) stay within their rate.

**Not reached.** No fix has been tried.

**Test.** [`z7_stale_block_lists_fill_the_links.py`](../../audit/bugs/guards/z7_stale_block_lists_fill_the_links.py), expected to fail.
