# On full disks or over quota, a recovery ends the old phone but says that it has not enrolled

Bug: JA4

Found by: the independent test of the record against every promise at `414cbc76`.

Open: On full disks or over quota, a recovery ends the old phone but says that it has not enrolled.

**How it showed.** A recovery code is used while the relays take no key packages. No link or relay fails.

**Not reached.** No fix has been tried.

**Test.** [`ja4_enrol_denies_a_finished_recovery.py`](../../audit/bugs/quotas/ja4_enrol_denies_a_finished_recovery.py), expected to fail.
