# A device that missed a rename of 0.1.0 never learnt the name

Bug: B8

Found by: the independent test of upgrades at `414cbc76`.

**Cause.** Such a name has no digest, so after a gap nothing showed that it was out of date, and nobody repeated it.

**Fix.** A device that holds one asks for a repeat as it rejoins, and takes a later text from a member that may name the group. Anybody else could replay an old one, as no signature covers its place in the log.

**Test.** `a_device_that_rejoins_with_a_name_of_the_last_release_asks_for_a_repeat`. Only that release can make such a group, so [`b8_missed_rename_is_never_learnt.py`](../../audit/bugs/upgrade/b8_missed_rename_is_never_learnt.py) shows the whole.
