# A lost direct conversation can still be written to

Bug: RR4

Found by: the design of [the fix of RR1](../decisions/each-branch-has-its-own-generations.md), as what it leaves.

Open: After a rollback, what one person writes in a direct conversation that the other holds frozen is confirmed and never read, until that other has connected and so ended it.

**How it shows.** The relays lost only the conversation's last records, or its id is used again. That takes a device of 0.2.0 that starts one offline, an upgrade that is not finished, or one rollback in 4,096 that also loses a cold start.

**Cause.** A device cannot read a second log under an id that it holds, and no relay can tell a rollback from a power cut before a device proves it.

**Attempt.** A device that is refused [gave up its branch, rejoined from the oldest tree, and was to ask the other person for the epochs that it lacked](../tried/rejoin-a-rolled-back-conversation.patch), as after a poisoned commit. On a real relay it did rejoin, and its next message was read. But the other person's confirmed message was given up as one that could not be decrypted, in both runs: with a lost change of key, and without. Why was not traced. The likely cause is that members hand over only epochs from after the asker's last change of key, and here hers began the very epoch in question.
The patch also stops a reused id from being ended, which a test showed, and lets one lying relay make a device drop its keys. It was not kept. Having the sender's app send such messages again in the next generation was not tried.

**Tests.** `what_is_written_after_a_rollback_reaches_somebody_who_had_read_further` is expected to fail, on a real relay. `a_device_that_holds_an_id_frozen_ends_what_the_other_person_begins_under_it` shows that the conversation ends. `what_is_written_under_an_id_that_the_other_person_holds_frozen_is_read` is expected to fail.
