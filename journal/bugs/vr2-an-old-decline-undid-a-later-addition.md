# An old decline or leave undid a later addition at a restart

Bug: VR2

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Eve declines or leaves, and is added again while her phone is off. After the restart her device takes her out.

**Cause.** Any decline or leave of the old group held in the new one, whatever the restarter had read.

**Fix.** One that the old log had, or may have had, holds only against a restarter who had not read beyond it. A declined request that the relays had confirmed comes back as a request.

**Test.** `audit/bugs/restores/vr2_an_old_decline_undoes_a_later_addition_at_a_restart.py`.
