# A roster fills a worker's own group if it has the right name

Bug: G11

Found by: the independent test of membership at `414cbc76`.

Open: A roster fills a worker's own group if it has the right name.

**How it showed.** Any worker can make a group with a name that a roster will use, and the roster then puts the staff in his group.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`g11_roster_fills_a_workers_group.py`](../../audit/bugs/membership/g11_roster_fills_a_workers_group.py), expected to fail.
