# A victim that had been reseated got nothing from its removal

Bug: N128

Found by: an independent check of the promises, at `51231dd`.

**How it showed.** On real relays ([`removed_victim.sh`](../../audit/promises/removed_victim.sh)), victims of poison that were removed before they returned lost every message from the poison to the reseat, although that was only two epochs.

**Cause.** [The commit that removes a device](x3-a-poisoned-epoch-cannot-be-read.md#a-victim-that-is-removed) gave only the masks of epochs in which it had its present leaf. One victim that is online has everybody reseated
within seconds, which gives the offline victims a new leaf too. So in the usual case the commit brought nothing of the gap.

**Fix.** At a reseat or rejoin, each member notes the public key of the leaf that the device loses, with the epochs that it is then owed. The removal seals those epochs' masks to that key.
A victim has kept its private half. A device that followed those epochs has erased it, unless it is a key package's. The masks end before the new leaf, so the thief of the old one reads nothing that it could not have read without poison.
As [before](n122-a-removal-gave-erased-masks.md), only masks that the device's own disk would still have are given.

**Cost.** After a reseat, a device stores about 36 more bytes for each other member until that member speaks. The store and the commit's field have new formats. The field is no longer than it was, so a device with two such leaves takes two of its four places.

**Tests.** `a_victim_that_is_reseated_and_then_removed_reads_what_was_sent_while_it_was_a_member` was an expected failure. A removal has since [stopped carrying masks](n122-a-removal-gave-erased-masks.md), and the victim asks instead. `a_victims_old_keys_get_nothing_from_its_reseat_on_by_its_deposit_or_by_asking` bounds what it gets.
and `a_victim_that_has_rejoined_and_is_removed_before_anybody_answers_gets_its_gap_too` also fail without the fix.

`removed_victim.sh` still fails. With seeds 11 and 12, 8 of the 10 removed victims lost their gaps before the fix, and 3 after it.
Six more runs, with seeds 11, 12, 13 and 18900, were traced. Of the 15 victims that lost their gaps, 12 had a remover with no masks of the gap, as it had been cut off too, which is open in X3.
The other three were [N139](n139-two-devices-took-a-removals-room.md).

Checked independently. The former leaf opens nothing from the reseat on, neither leaf anything from the removal on, and the relay and members read the same Warrants beside the field.
The check found that loss, [N134](n134-a-removal-gave-the-mask-of-the-addition.md), and what is open in [N122](n122-a-removal-gave-erased-masks.md).
