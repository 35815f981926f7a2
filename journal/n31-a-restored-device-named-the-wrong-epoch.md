# A restored device named the wrong epoch for a message

Bug: N31

**How it showed.** In the simulator, a device was restored from a backup with a message in flight, after that message's record had expired. It reported the message as saved in the epoch
of its own ciphertext, but the original had encrypted it again in the next.

**Cause.** The device named the epoch whenever it had made only one ciphertext itself.

**Fix.** It names none for a message that another copy may have had.

**Cost.** None.

**Test.** `a_restored_device_names_no_epoch_for_a_message_that_the_original_may_have_encrypted_again`.

The copy cannot know that the message was saved at all, which is [N22](n22-a-backup-called-an-unsent-message-saved.md). So this test now expects an unknown fate, and still no epoch.

That change was checked independently. It is stricter, as the copy may now report no `Saved` at all. N22's rule comes first, so the test would pass without this bug's own fix.
