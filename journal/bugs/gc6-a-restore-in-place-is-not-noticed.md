# On loopback, a restore in place resumes unasked

Bug: GC6

Found by: the independent test of the fixes at `8495624a`.

Open: On loopback, a relay that is restored by copying only its changed files resumes unasked, and a revoked device's invitation works again.

**Cause.** A copy is known by the time of change of one file, which changes once for each process. A restore that copies only changed files leaves it alone.

**Not reached.** No fix has been tried.

**Test.** [`gc6_a_restore_in_place_is_not_noticed.py`](../../audit/bugs/votes/gc6_a_restore_in_place_is_not_noticed.py), expected to fail.
