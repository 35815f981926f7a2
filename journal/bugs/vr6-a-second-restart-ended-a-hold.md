# A second restart ended the hold on a removed person

Bug: VR6

Found by: the independent test of the fixes to restarts and revocations.

**How it showed.** Cy holds his messages from Eve, whom a restart has brought back. After the next restore and restart he sends to her, having confirmed nothing.

**Cause.** Suspects were found by the old roster, which by then had her.

**Fix.** Those whom the user has yet to answer for pass on to the next group.

**Test.** `audit/bugs/restores/vr6_a_second_restart_ends_the_hold_on_a_removed_person.py`.
