# A restored backup called a message saved that had never been logged

Bug: N22

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In a simulated run, a backup from beyond retention said that a message had been saved in epoch 2. The log had it in another.
A test then had it call a message saved that nobody ever received.

**The cause.** A device that has skipped records learns from its rejoin's Turn how many of its numbers the log has taken, and called the messages that it had
encrypted under those numbers saved. That holds only if no other copy of the device ran. The original may have encrypted the message again,
or may have seen it fail and given its number to another.

**The fix.** If another copy may have had the message, it ends as being of unknown fate, as one that was only queued already did. It is not sent again.

**The cost.** A device that cannot prove that its store is the latest, and was away for longer than retention with a message in flight, no longer says that it was saved.

**The test.** `a_backup_does_not_call_a_message_saved_because_its_original_used_that_number`.
