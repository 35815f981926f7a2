# An expired Welcome is called unreadable if the relay's time lags

Bug: N42

Found by: a run of the simulator with harsher faults; by whom is not recorded.

**How it showed.** In a simulation with `HAWSER_HARSH=churn,people,strict,days,backups`, a phone reported an unreadable Welcome although every member was honest.

**Cause.** The Welcome was 31 days old, and the phone had rightly erased its key package's secret. It then moved to a node whose time lagged by a month. That node still served the Welcome, and by its time the Welcome
had not expired.

**Fix.** The device saves the latest time at which any package that it has erased for its age could have been used. A Welcome from no later than that, which does not open, is called expired.
A secret is erased only when both the relay's clock and the device's allow it, so a fast clock excuses no poisoned Welcome.

**Cost.** The device's store has a new format.

**Test.** `a_welcome_that_has_outlived_its_package_is_called_expired_although_the_relays_time_lags`.
