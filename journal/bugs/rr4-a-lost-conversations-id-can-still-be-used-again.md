# A lost direct conversation can still be written to

Bug: RR4

Found by: the design of [the fix of RR1](../decisions/each-branch-has-its-own-generations.md), as what it leaves.

Open: After a rollback, what one person writes in a direct conversation that the other holds frozen is confirmed and never read, until that other has connected and so ended it.

**How it shows.** The relays lost only the conversation's last records, or its id is used again. That takes a device of 0.2.0 that starts one offline, an upgrade that is not finished, or one rollback in 4,096 that also loses a cold start.

**Cause.** A device cannot read a second log under an id that it holds, and no relay can tell a rollback from a power cut before a device proves it.

**Test.** `a_device_that_holds_an_id_frozen_ends_what_the_other_person_begins_under_it` shows that the conversation ends. `what_is_written_under_an_id_that_the_other_person_holds_frozen_is_read` is expected to fail.
