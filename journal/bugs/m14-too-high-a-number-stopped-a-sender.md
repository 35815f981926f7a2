# A device whose sequence number was too high could never send again

Bug: M14

Found by: the independent review of `48cb672` (devices).

**How it showed.** A backup from beyond retention rejoined while a message of its original's was in the leader's uncommitted log. A failover undid
that message. An hour later the device was still being told "message 1 is next".

**The cause.** A device that has skipped records takes its next number from its rejoin's Turn. The leader read that from its tip, and nothing ever
corrected it.

**The fix.** The Turn now has the number that is committed. If a later message does commit, the device finds it in the log before its own rejoin.
A lying relay can still give a false number, so a device whose first message has been refused as out of order for 64 tries rejoins, and takes the number again.
It reads on meanwhile. The rejoin closes the window, so no copy under an old number can get in afterwards.

**The cost.** The meaning of `Turn.sequence` is narrower. A relay that refuses a device for minutes can make it rejoin, as it already could with a false record.

**The tests.** `a_device_that_was_told_a_number_which_a_failover_undid_can_still_send`, which now also demands that the wrong number is never used, and
`a_device_that_a_relay_once_told_too_high_a_number_counts_again`.
