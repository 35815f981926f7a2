# Once a message was deleted, repeating its `send --once` was refused

Bug: FB1

Found by: the independent test of the fixes at `5cf4e5b8`.

The repeat exited with 3, and never sent the lines after the deleted one. V13's fix caused this.

**Cause.** A repeat is compared with the stored message. A deleted one is stored as a deletion of itself, which has no words, so it differed.

**Fix.** Like one that has disappeared, a deleted message is compared with nothing.

**Test.** `a_repeat_goes_on_past_a_message_that_has_been_deleted`.
