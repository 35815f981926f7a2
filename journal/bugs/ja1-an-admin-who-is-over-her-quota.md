# An admin who is over her quota cannot finish a removal

Bug: JA1

Found by: the independent test of the record against every promise at `414cbc76`.

Open: An admin who is over her quota cannot finish a removal.

**How it showed.** An admin who has used her daily quota, and is the only member online, removes somebody.

**Not reached.** No fix has been tried.

**Test.** [`ja1_quota_holds_a_removal.py`](../../audit/bugs/quotas/ja1_quota_holds_a_removal.py), expected to fail.
