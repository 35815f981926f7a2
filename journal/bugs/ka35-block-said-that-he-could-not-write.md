# `block` said that he could no longer write, though he could

Bug: KA35

Found by: the review of what `598afa08` had left as it was.

**How it showed.** On a device that lacked the conversation, `block` said that he could not write to her. His messages were saved until one of her devices that had it connected.

**Cause.** Only a seated device can end a conversation, and the command had no way to know of one that it lacked.

**Fix.** A Lookup says whether the conversation goes on. `block` waits for its own leave, asks, and says which it is. [Refusing his messages meanwhile](../decisions/only-declining-stops-reading.md) would only delay them.

**Test.** `a_block_and_a_leave_say_so_if_only_another_device_can_end_the_conversation`.
