# A recovery code can be used up while the lost phone stays a member

Bug: J8, F3, K6

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A recovery code can be used up while the lost phone stays a member.

**How it showed.** The new phone's link fails once the relays have logged its enrolment with a recovery code.

**Not reached.** No fix has been tried.

**Test.** [`f3_half_a_recovery.py`](../../audit/bugs/leads/f3_half_a_recovery.py) and [`j8_used_recovery_code_leaves_lost_phone_in.py`](../../audit/bugs/record/j8_used_recovery_code_leaves_lost_phone_in.py), expected to fail.
