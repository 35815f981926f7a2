# A victim that had been reseated got nothing from its removal

Bug: N128

**How it showed.** On real relays ([`removed_victim.sh`](../audit/promises/removed_victim.sh)), victims of poison that were removed before they returned lost every message from the poison to the reseat, although that was only two epochs.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave only the masks of epochs in which it had its present leaf. One victim that is online has everybody reseated
within seconds, which gives the offline victims a new leaf too. So in the usual case the commit brought nothing of the gap.

**Fix.** At a reseat or rejoin, each member notes the public key of the leaf that the device loses, with the epochs that it is then owed. The removal seals those epochs' masks to that key.
A victim has kept its private half, and a device that followed those epochs has erased it. The masks end before the new leaf, so the thief of the old one reads nothing that it could not have read without poison.
As [before](n122-a-removal-gave-erased-masks.md), only masks that the device's own disk would still have are given.

**Cost.** After a reseat, a device stores about 36 more bytes for each other member until that member speaks. The store and the commit's field have new formats. The field is no longer than it was, so a device with two such leaves takes two of its four places.

**Tests.** `a_victim_that_is_reseated_and_then_removed_reads_what_was_sent_while_it_was_a_member` was an expected failure. `a_reseated_victim_gets_its_gap_under_its_old_leaf_which_opens_nothing_from_the_reseat_on`
and `a_victim_that_has_rejoined_and_is_removed_before_anybody_answers_gets_its_gap_too` also fail without the fix.

`removed_victim.sh` still fails. With seeds 11 and 12, 8 of the 10 removed victims lost their gaps before the fix, and 3 after it. Why those three did was not traced. A remover that was itself cut off has no masks,
which is part of what is open in X3. This fix has not been checked independently.
