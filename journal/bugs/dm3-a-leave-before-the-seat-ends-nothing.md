# A leave before the seat does not end a direct conversation

Bug: DM3

Found by: [the independent test of direct conversations](../runs/trying-to-break-direct-conversations.md).

Open: A `leave` of a direct conversation on a device that still waits for its seat there succeeds, but ends only that wait: the conversation comes back once the device is added.

**How it showed.** She recovered her phone while he was away, wrote to him, and ran `leave`, which exited with 0. When he next wrote, he seated her, and the conversation was open on both sides. Nothing was lost. A second `leave` or [a block](dm2-a-block-left-the-conversation-open.md) ends it.

**Cause.** A device with no seat cannot sign a Removal that counts, so its leave only gives up its Create. The later seat is taken for a new addition.

**Not tried.** The device could remember the leave, and make it once it is seated. That must not end a conversation which her other devices have gone on with meanwhile.

**Test.** `a_leave_on_a_new_phone_that_has_yet_to_be_seated_ends_it`, expected to fail.
