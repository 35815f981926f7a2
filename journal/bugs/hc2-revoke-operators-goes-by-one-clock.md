# `revoke-operators` goes by one machine's clock

Bug: HC2

Found by: the independent test of the fixes at `8495624a`.

Open: With a wrong clock, `admin revoke-operators` can leave an old key working, or have every new one refused.

**How it showed.** With a key that was made by a clock ten minutes fast, the repeat of a failed run reported success, and the old key still worked. A run with a clock a year fast had every later key refused.

**Cause,** by reading. It renews the key before its check, and nobody compares its date with the log's time. It came with K26's fix.

**Not reached.** No fix has been tried.

**Test.** [`hc2_revoke_operators_goes_by_one_clock.py`](../../audit/bugs/attesting/hc2_revoke_operators_goes_by_one_clock.py), expected to fail.
