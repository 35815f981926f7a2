# After a `move`, the browsers' certificate is checked against the old host

Bug: S10

Found by: the independent test of the operator's tools at `414cbc76`.

Open: After a `move`, the browsers' certificate is checked against the old host.

**How it showed.** After `move`, the certificate for browsers is judged against the old host.

**Not reached.** No fix has been tried.

**Test.** [`s10_web_certificate_after_a_move.py`](../../audit/bugs/operator/s10_web_certificate_after_a_move.py), expected to fail.
