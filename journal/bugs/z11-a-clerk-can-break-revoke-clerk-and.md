# A clerk can break `revoke-clerk` and `admin people` for good

Bug: Z11

Found by: the independent test of the guards against bad input at `414cbc76`.

Open: A clerk can break `revoke-clerk` and `admin people` for good.

**How it showed.** A clerk's cancellations may name keys of any length. A few accounts of those break `revoke-clerk` and `admin people` for good.

**Not reached.** No fix has been tried.

**Test.** [`z11_a_clerk_breaks_its_own_review.py`](../../audit/bugs/guards/z11_a_clerk_breaks_its_own_review.py), expected to fail.
