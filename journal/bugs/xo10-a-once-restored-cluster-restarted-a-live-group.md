# A once-restored cluster restarted a live group

Bug: XO10

Found by: the independent test of the operator's tools at `598afa08`.

**How it showed.** A rollback stopped a group for one admin, and it went on for another, who removed Eve. On a cluster that had once been restored, the first could restart it, with Eve in it.

**Cause.** The relays took any id that the backup lacked for a frozen group's, even one that they still had.

**Fix.** As for [XG7](xg7-an-outsider-rewrote-a-live-group-in-later-backups.md). She is told that the relays still have the group.

**Test.** `a_live_group_is_never_frozen_too`.
