# `call-off` leaves a waiting `declare-dead`

Bug: S19

Found by: the independent test of the operator's tools at `414cbc76`.

Open: `call-off` leaves a waiting `declare-dead`, which later strikes off a running node.

**How it showed.** `call-off` does not withdraw a `declare-dead` that is not recorded, nothing shows that it waits, and it later strikes a running node.

**Not reached.** No fix has been tried.

**Test.** [`s19_call_off_leaves_a_death.py`](../../audit/bugs/operator/s19_call_off_leaves_a_death.py), expected to fail.
