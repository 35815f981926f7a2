# A leave before the seat did not end a direct conversation

Bug: DM3

Found by: [the independent test of direct conversations](../runs/trying-to-break-direct-conversations.md).

A `leave` of a direct conversation on a device that still waited for its seat there succeeded, but ended only that wait: the conversation came back once the device was added.

**How it showed.** She recovered her phone while he was away, wrote to him, and ran `leave`, which exited with 0. When he next wrote, he seated her, and the conversation was open on both sides. Nothing was lost. A second `leave` or [a block](dm2-a-block-left-the-conversation-open.md) ends it.

**Cause.** A device with no seat cannot sign a Removal that counts, so its leave only gives up its Create. The later seat is taken for a new addition.

**Fix.** The device keeps the leave with its open declines, and signs the Removal when the seat is offered. Nobody is added to one generation twice, so that seat can only be the one that she left.
If her other devices have gone on with the conversation meanwhile, it ends all the same, as it does for a leave that was queued with no signal.

**Test.** `a_leave_on_a_new_phone_that_has_yet_to_be_seated_ends_it`, which failed before.
