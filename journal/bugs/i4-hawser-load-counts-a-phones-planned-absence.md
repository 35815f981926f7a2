# `hawser-load` counted a phone's planned absence as a wait

Bug: I4

Found by: the independent test of stalls at `414cbc76`.

**How it showed.** After an outage of 6 s, in which the plan switched half of the phones off for 60 s, the report had a delivery and a removal of 66 s.

**Cause.** Any member that was online counted as able to act, although the request had never left its asker. A delivery left out no absence at all.

**Fix.** A wait leaves out the time for which its author was offline before any relay had the message or request. So does the wait of a device whose seat depends on such an addition.
The record does not say when a relay had it, so the checker takes the author's last visit before anybody saw it, or the first visit in which the author read anything of the group.

With true waits, a change's wait can have a bound: a run with faults fails if one takes 40 s while its asker is online and a majority is up.

**Tests.** `a_planned_absence_is_no_wait_for_what_no_relay_had_before_it` and `a_long_wait_for_a_change_fails_a_run`.
