# One damaged snapshot and one emptied disk stopped a cluster of three

Bug: F9

Found by: the independent test of the leads from a review of the design at `414cbc76`.

**How it showed.** A relay exited when an emptied peer asked for its damaged snapshot. On starting again it set its whole log aside, and a majority had then lost their disks.

**Cause.** A failed load was fatal, although the relay had all of that state in memory. Nothing read a snapshot back until then.

**Fix.** The relay refuses the peer, which asks another, and saves a new snapshot at once. It also reads each snapshot back every hour.

**Cost.** Those reads, and the memory for one snapshot at a time. Damage that is first found at a start still sets the log aside.

**Tests.** `damaged_snapshots_are_made_again_when_a_peer_asks_for_them` and `a_damaged_snapshot_that_nobody_asks_for_is_found_within_two_hours`.
