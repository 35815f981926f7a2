# A suspended person who tries to link or add can then neither send nor leave

Bug: SA5

Found by: the independent test of the operator's tools at `414cbc76`.

Open: A suspended person who tries to link or add can then neither send nor leave.

**How it showed.** A suspended person who has tried any change can no longer send or leave, and is not told why.

**Not reached.** No fix has been tried.

**Test.** [`sa5_a_suspended_person_cannot_send_or_leave.py`](../../audit/bugs/restores/sa5_a_suspended_person_cannot_send_or_leave.py), expected to fail.
