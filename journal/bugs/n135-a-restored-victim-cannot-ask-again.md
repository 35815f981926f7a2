# A restored victim of poison cannot get its gap again

Bug: N135

Found by: a soak of the simulator with restored phones; by whom is not recorded.

**How it showed.** In two seeds of [the soak with restored phones](../runs/checking-that-poison-loses-nothing.md#with-restored-phones). In 42599085791951 a phone got its gap's keys, sent a message, and was put back to a backup from before it had asked.
The copy never read the gap. In 205424088380921 the copy lacked the key package by which its original had been reseated, and a sender's later messages were still waiting behind that gap when the run ended.

**Cause.** The original's message showed that it had those epochs and was waiting for nothing, so the other members stopped owing them, and erased their masks if nobody else needed them.
The answer that the original got is still in the log, but is sealed to a key that was made after the backup. A backup from after the request has that key, and reads the answer again.

The original did read these messages. But without the poison the copy would have read them too, as they were sent before its original's next change of keys. A restored device [is said to miss](../../docs/reliability.md) only what came after that.

**A wrong argument.** We held that anything which served the copy would serve the thief of any earlier copy. [An independent check](../runs/four-arguments-checked.md#n135-a-trade-off-with-a-wrong-step) showed that it need serve only a copy that could have read the gap without poison.

**Fix.** When the original opens an answer, it seals those shares to the gap's [anchor](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed), leaves them with the relays, and wipes the anchor. It says that it is waiting until the log has them.
A copy that is cut off by the same commit has the same anchor, and fetches them. Members keep nothing for longer, and the original's later thief gains nothing.

The deposit ends where the device's leaf changed. What follows is the ordinary gap of a restore, or [B7](b7-restoring-a-backup-from-before-a-restock.md) if the copy lacks the package of the reseat.
Later messages still wait about a day behind those. Giving up at the sender's first word would lose what another member could supply when the sender's limits on escrow have been passed.

**Cost.** Each victim that has a store adds a record to the log for each answer that it opens: its shares, and 48 bytes for each key of the anchor.

**Tests.** `a_backup_from_before_a_request_gets_the_gaps_messages_again` was the expected failure. `a_backup_from_before_a_request_shows_what_it_cannot_get_again_and_reads_on` now has a relay that withholds the deposit.
