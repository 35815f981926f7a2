# `call-off` through a cut-off node undoes a confirmed order

Bug: K20

Found by: the review of the project's own records at `414cbc76`.

Open: `call-off` through a cut-off node undoes a confirmed order.

**How it showed.** `call-off` through a cut-off node undoes a `drain` that the cluster had confirmed.

**Not reached.** No fix has been tried.

**Test.** [`k20_call_off_reverts.py`](../../audit/bugs/leads/k20_call_off_reverts.py), expected to fail.
