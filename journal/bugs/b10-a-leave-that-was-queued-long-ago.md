# A leave that was queued beyond retention undid a later addition

Bug: B10

Found by: the independent test of upgrades at `414cbc76`.

**Cause.** A queued leave is carried to a later seat, which refuses it if it is the older. A seat whose Welcome had expired was entered by another path, which did not.

**Fix.** That path does too.

**Test.** `a_leave_that_was_queued_beyond_retention_does_not_end_a_later_seat`.
