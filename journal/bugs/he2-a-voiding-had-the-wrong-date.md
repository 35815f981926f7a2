# A voiding of invitations could have the wrong date

Bug: HE2, HE8

Found by: the independent test of the fixes to relays at `ea4ca490`.

**How it showed.** With the clocks 12 hours ahead during `resume --cancel-invitations`, every later invitation was refused (HE2). On a lone survivor of a restore, a revoked phone enrolled again (HE8).

**Cause.** The fix of [SE1](se1-a-timed-out-resume-cancelled-nothing.md) logged the cluster's time as of the order. Without a majority, that stands at the backup's last entry.

**Fix.** A node with no majority goes by its own clock, and no date is logged that lies in the future.

**Tests.** [`he2_a_voiding_dated_ahead_stops_all_enrolment.py`](../../audit/bugs/restores/he2_a_voiding_dated_ahead_stops_all_enrolment.py) and [`he8_a_lone_relay_dates_the_voiding_by_its_backup.py`](../../audit/bugs/restores/he8_a_lone_relay_dates_the_voiding_by_its_backup.py).
