# A removal gave a device the mask of the epoch that added it

Bug: N134

Found by: an independent check of the fix of N128.

**How it showed.** A phone was copied, and then added a newcomer. That commit changed its key, so the copy had only the epoch before. The newcomer read in silence, was stolen, and was removed without being revoked.
With its leaf's key and that commit, the holder of the copy opened the epoch of the addition, and so any message in it that had disappeared. The stolen disk had no mask for that epoch.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave the masks back to its floor, and a silent newcomer's floor is the epoch that added it.
[The rule](n122-a-removal-gave-erased-masks.md) assumed that a device has every mask that the committer keeps for another member. A newcomer never had the epoch before its addition, so it never made that one.

**Fix.** The masks begin after the last epoch that the committer has sealed to the device, which includes the one that added it.

**Cost.** None. The device had no link with which to open that mask.

**Tests.** `a_removal_gives_no_mask_of_the_epoch_that_added_the_device` fails without the fix. `a_reseated_victim_gets_its_gap_under_its_old_leaf_which_opens_nothing_from_the_reseat_on` counted that mask among three.
It now demands two, and that the victim reads what it did.

**Checked independently.** Both tests fail without the fix. The changed one is as strict as before: its count is still exact, and the mask that it no longer allows is the bug.
A device that is reseated unharmed is given only masks that it has (`a_removal_gives_a_device_that_was_reseated_unharmed_only_masks_that_it_has`).
One whose first change of key was committed by another member is still given one that it lacks, which is [open in N122](n122-a-removal-gave-erased-masks.md).
