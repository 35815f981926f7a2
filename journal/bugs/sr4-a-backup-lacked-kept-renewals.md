# A backup lacked the renewals that were kept for a lag

Bug: SR4

Found by: the independent test of the fixes to restores and clocks.

**How it showed.** A phone is used while the time lags. After a backup and a restore it expires at the end of its old term.

**Cause.** [XK3](xk3-a-device-in-use-can-expire-while-the-clusters.md)'s fix keeps those beside the lists, and a backup had only the lists.

**Fix.** It has them too.

**Test.** `nor_does_it_after_a_restore`.
