# Behind a backlog, refusals come late, previews are printed twice

Bug: K25

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** The command line behind a backlog of 30,000 messages, on a link of 2 Mbit/s.

**Cause and fix.**

- A device ignored the relay's `FORBIDDEN` for a removal until it had read the policy itself. It now believes that at once, if it has sent only one removal and its own, older policy forbids that too. Otherwise only the log can say which was refused.
- `notify` gave alerts in the timeline's order, so any group's backlog held them all. It now tells of the other groups early, and saves a bookmark for each so as not to repeat them.
- The command line no longer shows previews.

**Cost.** A relay can refuse a removal that a promotion in the backlog had allowed. It could already refuse it for other reasons.

**Tests.** `a_forbidden_removal_is_refused_ahead_of_the_backlog_unless_that_allows_it`, and [`k25_behind_a_backlog.py`](../../audit/bugs/leads/k25_behind_a_backlog.py), which was expected to fail.
