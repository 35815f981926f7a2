# A removal gave a stolen phone masks that its disk had erased

Bug: N122

Found by: an independent check of the fixes of X3.

**How it showed.** A member was removed, and kept the secrets of its last epoch. Another phone read the next epochs in silence. Every other member showed a later epoch, so that phone erased their masks.
Its disk was then stolen, and it was removed without being revoked. With its leaf's key and that commit, the first member opened the epoch of its own removal, and so any message in it that had disappeared.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave the masks of all epochs since that device last showed one. That was thought safe, as a leaf's key
and the epoch before would have been enough to follow each commit. They are not: most path secrets are encrypted to parents' keys, which the device has since erased.
So this attacker read more than [SECURITY.md](../../SECURITY.md#delayed-messages-and-forward-secrecy) says, which is what the stolen disk still has in escrow.

**Tried first.** The commit gave only the masks that another member might still ask for. That cost a lone victim its gap, and left three ways to an erased mask: a relay could hide messages from the committer,
a package's leaf key outlasts the removal, and a device has no mask of the epoch in which another member first changes its key. [A fourth](n134-a-removal-gave-the-mask-of-the-addition.md) was closed.

**Fix.** A removal carries no masks. A removed victim [asks for them](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed), and they are sealed to all the keys that it held before the gap, its parents' included.
So they open only for somebody who could have followed those commits. X3 records the cost.

**Tests.** `an_old_secret_and_a_stolen_phone_together_get_no_epoch_that_the_phone_had_left`, `the_leaf_key_of_a_package_gets_neither_the_epoch_of_its_addition_nor_a_later_one` and
`the_epoch_in_which_another_member_changed_a_key_takes_both_the_old_keys_and_the_new` replace the three expected failures. Each checks that the commit seals nothing to the leaf, and then has the thief ask.
