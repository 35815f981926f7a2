# What a region missed in a long outage crosses to it several times

Bug: C9

Found by: the independent test of the core at `414cbc76`.

Open: What a region missed in a long outage crosses to it several times.

**How it showed.** What a region missed in an outage that outlasts the log crosses to it once for each of its relays, and then again.

**Not reached.** No fix has been tried.

**Test.** [`c9_missed_history_crosses_many_times.py`](../../audit/bugs/core/c9_missed_history_crosses_many_times.py), expected to fail.
