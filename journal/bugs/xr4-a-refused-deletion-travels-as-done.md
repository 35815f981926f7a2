# A refused deletion travelled as done

Bug: XR4

Found by: the independent test of the record at `598afa08`.

**How it showed.** An admin queued a deletion, made a backup and was demoted. On her new phone, the message was deleted for good.

**Cause.** A parcel wrote a queued deletion as a logged one.

**Fix.** Such a message stays out of parcels until the log has decided. An order then sends it, as it reads. A backup that was made meanwhile lacks it, and so brings back no words that she meant to delete.

**Tests.** `a_deletion_that_the_log_has_yet_to_take_travels_neither_as_done_nor_as_words`, and `audit/bugs/run.py BIN XR4`.
