# `decline` exits with 0 before the leave is saved

Bug: G24

Found by: the independent test of membership at `414cbc76`.

Open: `decline` exits with 0 before the leave is saved.

**How it showed.** `decline` exits with 0 while the leave is only in a leader's memory, so one crash loses it.

**Not reached.** No fix has been tried.

**Test.** [`g24_decline_is_lost.py`](../../audit/bugs/membership/g24_decline_is_lost.py), expected to fail.
