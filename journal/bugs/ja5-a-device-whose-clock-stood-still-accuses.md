# A device whose clock stood still accuses an honest relay

Bug: JA5

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A device whose clock stood still accuses an honest relay.

**How it showed.** A device whose clock stood still while it was switched off comes back after 33 days.

**Not reached.** No fix has been tried.

**Test.** [`ja5_a_slow_clock_accuses_the_relay.py`](../../audit/bugs/quotas/ja5_a_slow_clock_accuses_the_relay.py), expected to fail.
