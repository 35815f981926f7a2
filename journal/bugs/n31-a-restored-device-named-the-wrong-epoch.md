# A restored device named the wrong epoch for a message

Bug: N31

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In the simulator, a device was restored from a backup with a message in flight, after that message's record had expired. It reported the message as saved in the epoch
of its own ciphertext, but the original had encrypted it again in the next.

**Cause.** The device named the epoch whenever it had made only one ciphertext itself.

**Fix.** At first it named no epoch for a message that another copy may have had. But the copy cannot know that the message was saved at all, which is
[N22](n22-a-backup-called-an-unsent-message-saved.md). Such a message now ends as being of unknown fate, and that one rule fixes both bugs. The first fix is no longer in the code.

**Cost.** That of N22.

**Test.** `a_restored_device_names_no_epoch_for_a_message_that_the_original_may_have_encrypted_again`. If the rule is not applied to a message that the copy had encrypted, the test fails just as
the bug showed: the copy reports epoch 1, and the original epoch 2.

The test was changed to expect an unknown fate, and still no epoch. That change was checked independently. It is stricter, as the copy may now report no `Saved` at all.
