# A removal gave a stolen phone masks that its disk had erased

Bug: N122

**How it showed.** A member was removed, and kept the secrets of its last epoch. Another phone read the next epochs in silence. Every other member showed a later epoch, so that phone erased their masks.
Its disk was then stolen, and it was removed without being revoked. With its leaf's key and that commit, the first member opened the epoch of its own removal, and so any message in it that had disappeared.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave the masks of all epochs since that device last showed one. That was thought safe, as a leaf's key
and the epoch before would have been enough to follow each commit. They are not: most path secrets are encrypted to parents' keys, which the device has since erased.
So this attacker read more than [SECURITY.md](../SECURITY.md#delayed-messages-and-forward-secrecy) says, which is what the stolen disk still has in escrow.

**Fix.** The commit gives only the masks of epochs that another member, besides the committer, has yet to show or is still owed. A device that was not cut off still has those on its disk, so its thief learns nothing new.
A committer cannot tell a victim from such a device, so no rule that gives more can keep that promise.

**Cost.** A victim that is removed before it can ask gets nothing if every other member has shown an epoch of its gap. That is part of what is open in X3.
If any other victim is still offline, or any member is silent, it gets what it did.

**Test.** `a_removal_gives_no_mask_that_the_devices_own_disk_would_have_erased`.
