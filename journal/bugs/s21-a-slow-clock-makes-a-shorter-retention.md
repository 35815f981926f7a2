# A slow clock makes a shorter retention take effect early

Bug: S21

Found by: the independent test of the operator's tools at `414cbc76`.

Open: A slow clock makes a shorter retention take effect early.

**How it showed.** While one node is down and another has a slow clock, `retention 7` cuts short what was already acknowledged.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`s21_a_slow_clock_brings_a_shortening_forward.py`](../../audit/bugs/operator/s21_a_slow_clock_brings_a_shortening_forward.py), expected to fail.
