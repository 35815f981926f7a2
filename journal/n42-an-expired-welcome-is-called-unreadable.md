# An expired Welcome is called unreadable if the relay's time lags

Bug: N42

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone reported an unreadable Welcome although every member was honest.

**Cause.** The Welcome was 31 days old, and the phone had rightly erased its key package's secret. It then moved to a node whose time lagged by a month. That node still served the Welcome, and by its time the Welcome
had not expired.

**Not fixed.** Judging by the device's own clock as well would have a device whose clock is fast excuse a poisoned Welcome. The device would have to save how far it has erased.

Open: A device that is given an expired Welcome by a relay whose time lags reports the gap as unreadable rather than as expired.

**Test.** The expected failure is `a_welcome_that_has_outlived_its_package_is_called_expired_although_the_relays_time_lags`.
