# A device in use can expire while the cluster's time lags

Bug: XK3

Found by: the independent test of keys and clocks at `598afa08`. What follows is of that commit.

Open: A device in use can expire if the cluster's time lags by two of its terms, or by half of one if it is of 0.2.0 or the upgrade is not finished.

**How it showed.** Ben's phone has a term of five days. The relays are stopped for a weekend, so the leap waits for `confirm-time`. On day 3 Ben sends a message, and the operator then confirms the time. On day 6 his device has expired.

**Cause.** Renewal is due by the log's time, and a list refuses it earlier. Expiry is by the time once that has leapt. Every device checks a list's terms by its entries' dates, so a leader cannot just put the expiry off.

**Fix.** Ready says how far the time may lag. A device that is due by then, and by its own clock, renews. The log keeps that renewal apart, and appends it in the place of the expiry, dated within the old term, so every release accepts the list.
To excuse every device for the lag was rejected, as a confirmed leap would then expire none.

**Cost.** A field of Ready, an entry of the log and a field of snapshots, from version 7.

**What is left,** with no attempt. It adds at most one term, and a device of 0.2.0 does not ask. `a_device_that_is_used_after_a_lag_of_two_terms_does_not_expire` is expected to fail.

**Tests.** `a_device_that_was_used_while_the_time_lagged_does_not_expire`. In `audit/bugs/membership/xk3_a_device_in_use_expires_while_the_time_lags.py`, only the case of a long lag is expected to fail.
