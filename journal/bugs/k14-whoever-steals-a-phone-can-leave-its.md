# Whoever steals a phone can leave its owner's groups for good before it is revoked

Bug: K14

Found by: the review of the project's own records at `414cbc76`.

Open: Whoever steals a phone can leave its owner's groups for good before it is revoked.

**How it showed.** By reading. A recovery code brings back no group that the thief has left.

**Cause.** A leave is signed by the device's key, and ends the place once it is committed.

**Tried.** No fix was found. In one history Ana leaves a group, loses her phone and recovers. In another she loses it, the thief leaves, and she recovers. Members and relays get the same bytes in both, so a rule that seats her in the second also undoes her own leave in the first, against the promise that no new device undoes a removal. Letting her choose would need members to keep the places of all who have left, and would let a stolen recovery code into every group that she was ever in. A member who may add people can add her again.

**Proof.** Checked independently against the brief. The conclusion holds, but the argument above has a gap. It rules out only what members can decide unaided, and answers "let her choose" with costs that a window of some days would bound.
The reason is another. Her word that the leave was a thief's cannot be checked, so whoever really left could say the same, and come back by a recovery code with nobody's approval. An admin who would have removed her has had no
cause to, and no place to strike. The brief says that a member who is removed at an epoch reads nothing from then on, and a leave is such a removal. To delay leaves until a theft could be noticed breaks "immediately",
and to demand a second device leaves a person with one phone unable to go. So her return needs the approval of a member who may add, which `add` already is.

One narrowing is possible and was not built, as it would restore nothing: her new phone could list the groups that the lost one left.

**Test.** `a_recovery_brings_back_a_group_that_the_thief_has_left`, expected to fail.
