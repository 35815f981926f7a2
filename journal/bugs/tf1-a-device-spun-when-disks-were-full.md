# A device could spin for ever when the relays' disks filled

Bug: TF1

Found by: the independent reading of [XL7](xl7-a-queue-in-many-groups-is-uploaded-over-and.md)'s fix. It was shown in the device's own tests, and not on real relays.

**How it showed.** A device had nearly 2 MiB in flight, and one of its groups had been told that the disks were full just after some of its messages were taken. When that group repeated the rest, the call into the device never returned.

**Cause.** Groups take turns at the window for as long as it has room. A group that waits for disks counts for none of it, so it could find no room, queue again, and still leave room for its own next turn.

**Fix.** Each group that waits has one turn in a pass.

**Test.** `a_group_that_found_the_disks_full_shares_the_window_without_a_spin`, which does not end without the fix.
