# A device that missed a rename under 0.1.0 never learns the name

Bug: B8

Found by: the independent test of upgrades at `414cbc76`.

Open: A device that missed a rename under 0.1.0 never learns the name.

**How it showed.** After the upgrade, a device that missed a rename of 0.1.0 keeps the old name and topic for good.

**Not reached.** No fix has been tried.

**Test.** [`b8_missed_rename_is_never_learnt.py`](../../audit/bugs/upgrade/b8_missed_rename_is_never_learnt.py), expected to fail.
