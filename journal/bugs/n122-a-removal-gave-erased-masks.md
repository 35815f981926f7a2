# A removal gave a stolen phone masks that its disk had erased

Bug: N122

Found by: an independent check of the fixes of X3.

Open: Someone who has an old secret of a group and also steals a member's phone can read up to 22 past epochs whose keys that phone had erased, if it is removed without being revoked, and either a lying relay hid messages from its remover or the phone had not changed its key since it was added or reseated; if instead another member committed that phone's first and only change of key, the phone's own key package can serve as the old secret.

**How it showed.** A member was removed, and kept the secrets of its last epoch. Another phone read the next epochs in silence. Every other member showed a later epoch, so that phone erased their masks.
Its disk was then stolen, and it was removed without being revoked. With its leaf's key and that commit, the first member opened the epoch of its own removal, and so any message in it that had disappeared.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave the masks of all epochs since that device last showed one. That was thought safe, as a leaf's key
and the epoch before would have been enough to follow each commit. They are not: most path secrets are encrypted to parents' keys, which the device has since erased.
So this attacker read more than [SECURITY.md](../../SECURITY.md#delayed-messages-and-forward-secrecy) says, which is what the stolen disk still has in escrow.

**Fix.** The commit gives only the masks of epochs that another member, besides the committer, has yet to show or is still owed. A device that was not cut off still has those on its disk, so its thief learns nothing new.
A committer cannot tell a victim from such a device, so no rule that gives more can keep that promise.

**Cost.** A victim that is removed before it can ask gets nothing if every other member has shown an epoch of its gap. That is part of what is open in X3.
If any other victim is still offline, or any member is silent, it gets what it did.

**Test.** `a_removal_gives_no_mask_that_the_devices_own_disk_would_have_erased`.

**What is left.** An independent check found three ways in which the commit still gave what the stolen disk did not have. [One](n134-a-removal-gave-the-mask-of-the-addition.md) is fixed. Each of the others also needs an old secret of the group,
and reaches only epochs of which the device was a member, since it last spoke.

- A lying relay can hide another member's messages from the committer, which then takes that member to be silent. It sees just what it would if that were true, and then a victim is owed those masks.
- The masks stay in the log for 30 days, and the key of a package's leaf stays on the disk for longer, although the device wipes its escrow when it is removed. Erasing that key would lose the messages of a device that a member
  adds again by the same package, and a last resort's key cannot be erased at all.

Giving no masks would close both, but every victim of poison that is removed before it can ask would then lose its gap. That takes one faulty member, where these take two thefts, so the masks stay.
`a_relay_that_hides_a_message_from_the_committer_gets_no_erased_mask_into_a_removal` and `a_disk_that_is_stolen_after_its_removal_opens_no_mask_in_that_commit` are expected failures.

A later check found one more. A device keeps no mask of the epoch in which it first changes a package's key, as that package's secret outlasts the leaf and opens the epochs before. If it made that change by a proposal,
as most of a crowd do, and has been silent since, its removal gives it that mask. By reading, a thief who finds the package's secret on the disk then needs no second theft, though he gets no more than he could have
asked for before the removal. To withhold the mask would lose the gap of a victim whose proposal was in the poisoned commit, and the committer cannot tell the two apart. That has not been tried.
The expected failure is `a_removal_gives_no_mask_of_the_epoch_in_which_another_member_changed_a_packages_key`.

**Why the masks were not taken out again.** That would close what is open here, and bring back the loss of acknowledged messages for every victim that is removed before it can ask, which one member can cause alone.
What is open here needs an old secret of the group, or a package's, and a stolen disk, and that disk has the messages already, except those that were deleted or have disappeared. So we judge the loss to be the worse bug.
