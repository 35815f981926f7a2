# A rename that was under way in 0.1.0 is reported as failed

Bug: B4

Found by: the independent test of upgrades at `414cbc76`.

Open: A rename that was under way in 0.1.0 is reported as failed, and sent all the same.

**How it showed.** A rename that was in flight under 0.1.0 is reported as refused after the upgrade, and is then sent.

**Not reached.** No fix has been tried.

**Test.** [`b4_refused_rename_is_sent.py`](../../audit/bugs/upgrade/b4_refused_rename_is_sent.py), expected to fail.
