# One removal a second shuts out a slow sender for as long as it lasts

Bug: JB1

Found by: the independent test of the record against every promise at `9c3e7339`.

**How it showed.** JB1 (P14; docs/protocol.md: a gap is stretched for a sender that removals have shut out for 2 s). Three admins remove people one at a time, at a steady pace. A connected member sends a line every 2 s.

**Cause.** A sender was counted as starving only during a long stream of removals, which one a second never becomes.

**Fix.** Every commit that closes the window now counts. That deleted the special case.

**Cost.** While somebody is starving, a removal's commit can wait 1.5 s in a slow stream too. It takes effect on time. `hawser-load`'s stalls of 22 and 27 s at 200 ms, which the same test met, have not been run again.

**Test.** `one_removal_a_second_does_not_starve_a_slow_sender`.
