# Behind a backlog, refusals come late, previews are printed twice

Bug: K25

Found by: the review of the project's own records at `414cbc76`.

Open: Behind a backlog, refusals come late, previews are printed twice, and `notify` waits.

**How it showed.** The command line behind a backlog of 30,000 messages, on a link of 2 Mbit/s.

**Not reached.** No fix has been tried.

**Test.** [`k25_behind_a_backlog.py`](../../audit/bugs/leads/k25_behind_a_backlog.py), expected to fail.
