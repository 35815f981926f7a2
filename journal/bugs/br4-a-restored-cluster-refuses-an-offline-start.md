# A restored cluster refuses a direct conversation that was begun offline

Bug: BR4

Found by: the independent test of backups at `1804ba25`.

**How it showed.** The queued messages failed with "that conversation has ended; start it again". That worked once the device was connected.

**Cause.** [A restore moves the first generation on](../runs/trying-to-break-backups.md), and a device learns the number only from a lookup, or when it has a frozen conversation.

**Fix.** The refusal names the right generation, and the device [moves its queue there](../decisions/each-branch-has-its-own-generations.md). Sending the number in Ready, as first planned, would have left out a device that was offline during the restore. A device of 0.2.0 still fails aloud.

**Tests.** `a_direct_conversation_can_be_begun_without_a_lookup_after_a_restore`, `what_was_queued_offline_moves_with_its_ids_and_its_file_through_a_crash_at_any_time`.
