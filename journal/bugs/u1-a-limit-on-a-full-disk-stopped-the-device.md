# A limit on a nearly full disk stopped the device

Bug: U1, O2
Found by: two independent tests of the command line at `414cbc76`

With 30 MiB free, `storage --limit` failed, and so did every command after it.

**Cause.** Deleting needs a journal as large as what it frees. The limit was committed first, and every later save then tried to free the whole excess in its own transaction.

**Fix.** Room is made in separate transactions of 1 MiB, which halve when the disk is full. Their failure fails no save, and a limit that cannot be met is not set. New files use incremental vacuuming, so they shrink in steps too.

**Cost.** At the limit each save is followed by a second transaction. A file from before store 4 still needs room for one `VACUUM` in order to shrink.

**Test.** `a_failure_to_make_room_stops_no_save_and_sets_no_limit`.
