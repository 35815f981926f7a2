# A clerk's roster can exit with 5, "nothing was done", after doing it

Bug: G8

Found by: the independent test of membership at `414cbc76`.

Open: A clerk's roster can exit with 5, "nothing was done", after doing it.

**How it showed.** A clerk's commands exit with 5, "nothing was done", after doing or queuing it, if the relays stall half way.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`g8_exit_5_but_done.py`](../../audit/bugs/membership/g8_exit_5_but_done.py), expected to fail.
