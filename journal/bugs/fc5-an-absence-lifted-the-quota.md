# An absence lifted the quota

Bug: FC5

Found by: the independent test of the fixes at `bf903d15`.

**How it showed.** After 17 days away, a device joined all 80 of one stranger's groups, which were a minute old.

**Cause.** An offer had no date, so the device took each to be as old as its absence, and so [overdue](../decisions/a-quota-only-delays.md).

**Fix.** A Seat says how early it can have begun, and the relay offers each person's oldest first. The device opens only those that are overdue, and no longer saves a time for them.

**Cost.** A date can be 12 hours too early, or more if an earlier release logged the addition. A relay that lies about it can have a request opened at once.

**Test.** `after_an_absence_only_the_old_offers_are_overdue`.
