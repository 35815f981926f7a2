# `hawser-load` counts a phone's planned absence as a wait

Bug: I4

Found by: the independent test of stalls at `414cbc76`.

Open: `hawser-load` counts a phone's planned absence as a wait.

**How it showed.** Hawser-load counts a sender's planned absence as a wait. I5: it passes a run in which a relay crashed.

**Not reached.** No fix has been tried.

**Test.** [`i4_i5_what_the_load_report_counts.py`](../../audit/bugs/stalls/i4_i5_what_the_load_report_counts.py), expected to fail.
