# A restored device said that it had given up a file which its original had sent

Bug: N91

Found by: not recorded.

**How it showed.** A device was backed up with a file queued, and then sent it. Put back from that backup, it cancelled the file and said that it was given up. The group had it already.

**Cause.** A file counted as unsent if this copy of the device had not encrypted its message.

**Fix.** A device that may be a backup still withdraws the file, but claims that only if it has read the log to its end. Otherwise `hawser cancel` waits for the message to end, and reports what the log shows.

**Cost.** After a reboot a device cannot prove that it is not a backup. `hawser cancel` then needs a relay before it can answer, and exits with 4 if it has none.

**Test.** `a_restored_device_does_not_say_that_it_has_given_up_a_file_which_its_original_sent`.

**Attacked independently.** Reading the fix and the code round it found nothing.
