# No alert said that the relays were waiting for `resume`

Bug: FE2

Found by: a lead of the independent checks after `5af2dfa2`.

**How it showed.** With every relay back from a power cut, `HawserOutage` fired, but not `HawserColdStartWaiting`, which says what to do.

**Cause.** Its rule counted only the nodes that were missing.

**Fix.** It also goes by a new metric, `hawser_awaiting_resume`.

**Tests.** `a_metric_shows_that_a_cold_start_waits_for_the_operator`, and "a cold start waits for the operator" in `alerts.test.yml`.
