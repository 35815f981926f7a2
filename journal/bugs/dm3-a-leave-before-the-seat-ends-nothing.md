# A leave before the seat does not end a direct conversation

Bug: DM3

Found by: [the independent test of direct conversations](../runs/trying-to-break-direct-conversations.md).

Open: A `leave` of a direct conversation on a device that still waits for its seat there succeeds, but ends only that wait: the conversation comes back once the device is added.

**How it showed.** She recovered her phone while he was away, wrote to him, and ran `leave`, which exited with 0. When he next wrote, he seated her, and the conversation was open on both sides. Nothing was lost. A second `leave` or [a block](dm2-a-block-left-the-conversation-open.md) ends it.

**Cause.** A device with no seat cannot sign a Removal that counts, so its leave only gives up its Create. The later seat is taken for a new addition.

**Tried.** The device kept the leave with its open declines, and signed the Removal on any later seat in that conversation. That passed the test below, but the simulator then found a member without a confirmed message
(`hawser-sim replay 20 --people --direct`), so it was taken back. It covered declined requests too, which is the likely cause.

**Test.** `a_leave_on_a_new_phone_that_has_yet_to_be_seated_ends_it`, expected to fail.
