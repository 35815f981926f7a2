# No alert watches edges

Bug: XW5

Found by: the independent trial of a pilot at `598afa08`. What follows is of that commit.

Open: No alert watches edges.

- **Harm:** broken promise. **Takes:** an ordinary fault.
- **Steps:** scrape the edges under another job, as the guide says. The script gives real scrapes to `promtool` with the shipped rules.

| State | At a relay | At an edge |
|---|---|---|
| Down | `HawserNodeDown` | Nothing in two hours |
| `/readyz` is 503, with no relay | Not tried | Nothing in two hours |
| The certificate for browsers is unusable, with 3 days left | Both alerts, and `admin status` warns | No alert, and no warning |
| Over 1% of all requests are refused | `HawserOverloaded` | Nothing, at 21 of 41 |

- **Runs:** 3 of 3.
- **Promise:** D30. Edges are meant to carry the devices, and each needs its own certificate for browsers.
- **Cause:** `deploy/prometheus/alerts.yml:16` has only `job="hawser"`, and no rule names `hawser_edge_ready`. `crates/relay/src/runtime/admin/metrics.rs:164` gives an edge no `web_certificate_*`, though its `/status` has that. In alerts.yml:136 the `+` drops every edge, which has no `hawser_overloads_total`, while its requests stay in the divisor. `crates/cli/src/admin/warnings.rs:22` asks only relays.
- **Rule:** test each rule against a real edge's metrics too.

**Fix.** None has been tried.

**Test.** `audit/bugs/pilot/xw5_no_alert_sees_an_edge.py`, expected to fail.
