# A lost direct conversation began again under its id

Bug: RR1, KA3

Found by: the review of rollbacks and restores at `598afa08`. KA3 had been [noted](../runs/trying-to-break-backups.md) and left.

**How it showed.** A rollback lost Ana's new conversation with Ben. He wrote to her, and got the same id. His message was confirmed, and she never read it. Two restores of a backup within four minutes did the same.

**Cause.** Generations counted from 0, or from the time of a restore. A device cannot enter a second group under an id that it holds.

**Fix.** [Each branch of a log has generations of its own](../decisions/each-branch-has-its-own-generations.md). A device that holds a conversation frozen also ends whatever the relays have under its id.

**Tests.** `a_conversation_that_a_rollback_has_lost_never_begins_again_under_its_id`, `no_two_restores_of_one_image_offer_the_same_generation_under_the_same_clocks`, `a_device_that_holds_an_id_frozen_ends_what_the_other_person_begins_under_it`.
