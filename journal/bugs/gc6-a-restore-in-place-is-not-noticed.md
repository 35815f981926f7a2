# On loopback, a restore in place resumes unasked

Bug: GC6

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** On loopback, a relay was restored by copying only its changed files. It resumed unasked, and a revoked device's invitation worked again.

**Cause.** A copy was known by the time of change of one file, which changed once for each process. Such a restore left it alone.

**Fix.** That check is deleted. Every cold start [waits for the operator](../decisions/a-full-restart-waits-for-the-operator.md), on loopback too. That entry has the cost.

**Test.** `nor_does_a_restore_in_place`.
