# Some devices could take no backup

Bug: KA13

Found by: the review of the journal's known limits at `598afa08`.

**How it showed.** A replacement phone from the second invitation of an account of 0.1.0 passed for a first device, and refused its owner's backup. So did every device that an earlier release had set up.

**Cause.** Only a device that was taken not to be its account's first kept positions for earlier history.

**Fix.** Every new device keeps them. See [the decision](../decisions/history-carries-all-that-is-shown.md). A store that was set up without them cannot get them: its positions are sealed into its entries, and scripts hold them as bookmarks. It says to link a new device and restore there, which then has both histories.

**Tests.** `any_new_phone_takes_a_backup_and_an_old_store_says_what_to_do`, and `a_store_with_no_room_says_what_to_do_and_that_works`.
