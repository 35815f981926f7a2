# A leave that was queued long ago

Bug: B10

Found by: the independent test of upgrades at `414cbc76`.

Open: A leave that was queued long ago, or restored from a backup, undoes a later addition.

**How it showed.** A `leave` that was queued beyond retention, in a backup or on an offline phone, undoes a later addition.

**Not reached.** No fix has been tried.

**Test.** [`b10_old_leave_undoes_an_addition.py`](../../audit/bugs/upgrade/b10_old_leave_undoes_an_addition.py), expected to fail.
