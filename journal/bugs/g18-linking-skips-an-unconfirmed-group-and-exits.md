# Linking skips an unconfirmed group

Bug: G18

Found by: the independent test of membership at `414cbc76`.

Open: Linking skips an unconfirmed group, and exits with 0.

**How it showed.** `devices share` and `devices link` exit with 0 after passing over an unconfirmed group, which the new device then never gets.

**Not reached.** No fix has been tried.

**Test.** [`g18_share_skips_a_group.py`](../../audit/bugs/membership/g18_share_skips_a_group.py), expected to fail.
