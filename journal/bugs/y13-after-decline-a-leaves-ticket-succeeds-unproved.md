# After `decline`, a leave's ticket succeeds unproved

Bug: Y13

Found by: the independent test of push and the bindings at `414cbc76`.

Open: After `decline`, a leave's ticket succeeds unproved, and a creation's never ends.

**How it showed.** After `decline`, a leave's ticket succeeds with no relay in reach, and a creation's never ends.

**Not reached.** No fix has been tried.

**Test.** [`y13_decline_ends_tickets_wrongly.py`](../../audit/bugs/connectors/y13_decline_ends_tickets_wrongly.py), expected to fail.
