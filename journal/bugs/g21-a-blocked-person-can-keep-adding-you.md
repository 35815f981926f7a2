# A blocked person can keep adding you to a group that you have left

Bug: G21

Found by: the independent test of membership at `414cbc76`.

Open: A blocked person can keep adding you to a group that you have left.

**How it showed.** A blocked person can add the user back to a group that she has left, if her device had yet to read that it was out.

**Not reached.** No fix has been tried.

**Test.** [`g21_blocked_person_adds_again.py`](../../audit/bugs/membership/g21_blocked_person_adds_again.py), expected to fail.
