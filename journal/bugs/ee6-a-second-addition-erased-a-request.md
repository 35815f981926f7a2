# A blocked person's second addition erased an earlier request

Bug: EE6

Found by: the independent test of the last fixes at `95ca3a0f`.

**Cause.** As [DE3](de3-a-blocked-persons-addition-erased-a-request.md), but the device first put the group down to its later adder, and then took the earlier seat for his too.

**Fix.** It keeps that seat's history before it does so.

**Test.** [`ee6_de3_remains_if_he_adds_her_twice.py`](../../audit/bugs/carrying/ee6_de3_remains_if_he_adds_her_twice.py).
