# A clean restart needed the peer that held its votes

Bug: GC7

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Three relays were stopped with SIGTERM, and the first two were started again. They took no writes, though they would have after SIGKILL.

**Cause.** A restart marker counted only once the peer that held a copy had heard the new process.

**Fix.** That part of [R21's fix](r21-a-restart-stops-a-bare-majority.md) is undone.

**Test.** [`gc7_a_clean_restart_needs_its_trustee.py`](../../audit/bugs/votes/gc7_a_clean_restart_needs_its_trustee.py).
