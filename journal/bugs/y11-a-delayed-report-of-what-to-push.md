# A delayed report of what to push undoes a later one

Bug: Y11

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** A relay stalled with a routine report. Ben unmuted a group through another, and the first then passed its report on, which muted it again.

**Cause.** Reports had no order, and the leader took whichever came last.

**Fix.** A report has the time at which it was made, and for ten minutes the leader refuses an earlier one. The order is the leader's soft state, so a failover between the two reports still loses it.

**Test.** `a_report_that_was_held_up_does_not_undo_a_later_one`.
