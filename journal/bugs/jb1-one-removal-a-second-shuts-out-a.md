# One removal a second shuts out a slow sender for as long as it lasts

Bug: JB1

Found by: the independent test of the record against every promise at `9c3e7339`.

Open: One removal a second shuts out a slow sender for as long as it lasts.

**How it showed.** JB1 (P14; docs/protocol.md: a gap is stretched for a sender that removals have shut out for 2 s). Three admins remove people one at a time, at a steady pace. A connected member sends a line every 2 s.

**Not reached.** No fix has been tried.

**Test.** [`jb1_steady_removals_starve_a_sender.py`](../../audit/bugs/seats/jb1_steady_removals_starve_a_sender.py), expected to fail.
