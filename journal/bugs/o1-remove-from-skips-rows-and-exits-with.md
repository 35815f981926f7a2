# `remove --from` skips rows

Bug: O1

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: `remove --from` skips rows, and exits with 0.

**How it showed.** `remove --from` with lists whose rows are skipped.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`o1_people_lists.py`](../../audit/bugs/outside/o1_people_lists.py), expected to fail.
