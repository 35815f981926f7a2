# A backup can bring back a deleted message

Bug: EH1

Found by: [the design of earlier history](../decisions/earlier-history.md#deletions).

Open: A backup brings back a message deleted between it and the new phone's joining, if no other device is left.

**How it shows.** Ana makes a backup, Ben deletes a message, and Ana loses her only phone. Her new one restores the backup and shows the message. A deletion that is logged after its seat is honoured.

**Cause.** The new phone has no key for the epoch of the deletion, relays cannot tell a deletion from a message, and only her own devices are asked.

**Not tried.** Other members could be asked which earlier records are deleted.

**Test.** `a_backup_does_not_bring_back_what_was_deleted_while_only_the_lost_phone_could_know`, expected to fail.
