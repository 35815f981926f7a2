# No alert watches edges

Bug: XW5

Found by: the independent trial of a pilot at `598afa08`.

**How it showed.** No alert fired for an edge that was down, had no relay, had an unusable certificate for browsers, or refused half of its requests.

**Cause.** The rules named only the job `hawser`, and were tested on invented series. Edges exported nothing on that certificate. A `+` in `HawserOverloaded` dropped every instance that lacked one of its terms.

**Fix.** `HawserEdgeDown` and `HawserEdgeNotReady` are new, with the job `hawser-edge`. Relays and edges export the certificate's metrics from one table, `admin status` warns of an edge's, and the dashboard shows edges.

**Tests.** [The first case](../../audit/bugs/pilot/xw5_no_alert_sees_an_edge.py), and [every alert on real metrics](../../audit/bugs/pilot/xw5_every_alert_on_real_metrics.py), which takes each series from a real scrape and changes only its values.
