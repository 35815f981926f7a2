# A change's day of waiting was called stuck

Bug: SD7

Found by: the independent test of the operator's tools at `5af2dfa2`.

**How it showed.** Four nodes were joining three, and all were up. The metrics met the rule of `HawserNodeChangeStuck`, whose remedy is to start a node or call the change off.

**Cause.** The rule took any change that moved no history for stuck. No metric said that new nodes wait a day to become a majority.

**Fix.** `hawser_change_waiting` says so, while every joining node is up, and the rule leaves that time out.

**Cost.** One more metric.

**Tests.** `the_metrics_tell_a_change_that_waits_its_day_from_one_that_is_stuck`, and a case in `deploy/prometheus/alerts.test.yml`.
