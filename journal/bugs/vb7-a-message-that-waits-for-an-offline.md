# A message that waits for an offline removal reaches its target, if others have removed and added them meanwhile

Bug: VB7

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** A message that waits for a removal is not read by that person. The asker has lost its signal. Meanwhile another admin removes the same person, and adds her again.

**Cause.** A removal that had begun was ended by anybody's commit that took its target out. Its held messages were then encrypted for the end of the log, in which the target was back.

**Fix.** While messages are waiting and the log goes on, a removal stays open until the device has caught up. If its target is added again in that part, it fails aloud with those messages.

**Test.** `a_message_that_waits_for_a_removal_fails_if_its_target_has_gone_and_come_back`.
