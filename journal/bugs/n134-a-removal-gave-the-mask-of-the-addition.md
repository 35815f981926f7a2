# A removal gave a device the mask of the epoch that added it

Bug: N134

Found by: an independent check of the fix of N128.

**How it showed.** A phone was copied, and then added a newcomer. That commit changed its key, so the copy had only the epoch before. The newcomer read in silence, was stolen, and was removed without being revoked.
With its leaf's key and that commit, the holder of the copy opened the epoch of the addition, and so any message in it that had disappeared. The stolen disk had no mask for that epoch.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave the masks back to its floor, and a silent newcomer's floor is the epoch that added it.
[The rule](n122-a-removal-gave-erased-masks.md) assumed that a device has every mask that the committer keeps for another member. A newcomer never had the epoch before its addition, so it never made that one.

**Fix.** The masks begin after the last epoch that the committer has sealed to the device, which includes the one that added it.

**Cost.** None. The device had no link with which to open that mask.

A removal has since [stopped carrying masks](n122-a-removal-gave-erased-masks.md).

**Test.** `the_leaf_key_of_a_package_gets_neither_the_epoch_of_its_addition_nor_a_later_one`.
