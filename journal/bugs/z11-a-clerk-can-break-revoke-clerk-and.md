# A clerk can break `revoke-clerk` and `admin people` for good

Bug: Z11

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A clerk's cancellations may name keys of any length. A few accounts of those break `revoke-clerk` and `admin people` for good.

**Cause.** A cancellation could name a key of any length, and a page of accounts was cut by its count of invitations.

**Fix.** The leader refuses a key that is not 32 bytes. For lists that have long keys already, a page counts their size.

**Test.** `only_a_key_can_be_cancelled`.
