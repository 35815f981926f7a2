# A restored victim of poison cannot get its gap again

Bug: N135

Found by: a soak of the simulator with restored phones; by whom is not recorded.

Open: If a phone is put back from a backup that is older than its recovery from a faulty or hostile member's key change, or lacks the key package of that recovery, it cannot read again what its original read in that gap once the original has spoken; it shows those messages as undecryptable, and their senders' later ones wait for about a day.

**How it showed.** In two seeds of [the soak with restored phones](../runs/checking-that-poison-loses-nothing.md#with-restored-phones). In 42599085791951 a phone got its gap's keys, sent a message, and was put back to a backup from before it had asked.
The copy never read the gap. In 205424088380921 the copy lacked the key package by which its original had been reseated, and a sender's later messages were still waiting behind that gap when the run ended.

**Cause.** The original's message showed that it had those epochs and was waiting for nothing, so the other members stopped owing them, and erased their masks if nobody else needed them.
The answer that the original got is still in the log, but is sealed to a key that was made after the backup. A backup from after the request has that key, and reads the answer again.

The original did read these messages. But without the poison the copy would have read them too, as they were sent before its original's next change of keys. A restored device [is said to miss](../../docs/reliability.md) only what came after that.

**Why it is not fixed.** The copy has the same keys as a thief who stole that backup, and its request looks the same. To answer it, members would have to keep every epoch's mask for 60 days, and give it to a device that has shown that it entered that epoch.
That would give up forward secrecy for all of those days, [where now](../../SECURITY.md#delayed-messages-and-forward-secrecy) it is only since the device last spoke. `nor_anything_from_between_two_gaps_nor_from_one_that_the_phone_has_said_is_over` forbids it.
Making the request's key from something that the backup has would let the copy read the old answer, but so could the thief of any earlier copy, even after the phone has been revoked.

The wait is [the usual one](x3-a-poisoned-epoch-cannot-be-read.md#a-sender-that-has-lost-its-escrow) before a message is given up, and the later messages do arrive.

**Tests.** `a_backup_from_before_a_request_gets_the_gaps_messages_again` is the expected failure. `a_backup_from_before_a_request_shows_what_it_cannot_get_again_and_reads_on` and
`a_backup_that_lacks_the_package_of_a_reseat_hears_each_sender_again_in_a_day` hold the rest of each scene.
