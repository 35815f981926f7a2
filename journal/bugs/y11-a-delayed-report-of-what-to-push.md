# A delayed report of what to push undoes a later one

Bug: Y11

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** A relay stalled with a routine report. Ben unmuted a group through another, and the first then passed its report on, which muted it again.

**Cause.** Reports had no order, and the leader took whichever came last.

**Fix.** A report has the time at which it was made, and for ten minutes the leader refuses an earlier one. A new leader does not know what the last one was sent, so it also refuses any report that was made before it took over,
and tells the device what time to give the next. Logging the times would not have done, as a report that changes nothing is not logged. This is exact to within the difference between the relays' clocks.

**Cost.** A report that is on its way during a failover is lost if its device has gone by then, as it may be anyway.

**Tests.** `a_report_that_was_held_up_does_not_undo_a_later_one` and `a_report_that_was_held_up_does_not_undo_a_later_one_across_a_failover`.
