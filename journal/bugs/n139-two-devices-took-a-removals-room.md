# Two reseated devices took all the room in a removal

Bug: N139

Found by: runs of `removed_victim.sh` after the fix of N128; by whom is not recorded.

**How it showed.** On real relays ([`removed_victim.sh`](../../audit/promises/removed_victim.sh)), a victim of poison that was removed with two others lost its gap of two epochs, although its remover had the masks and they would have fitted.

**Cause.** The commit has room for four leaves, and since [N128](n128-a-reseated-victim-got-nothing.md) a reseated device has two. They were taken device by device, so the present leaves of the first two kept out the former leaf of the third.
A present leaf is of use only after a second poison.

**Fix.** Every device gets one place, for its earlier leaf, before any gets a second.

**Cost.** Where three or four reseated devices are removed together, some get nothing for a gap that came after the reseat.

**Test.** `four_reseated_victims_that_are_removed_together_all_get_their_gaps` fails without the fix.

**Checked independently.** The test fails without the fix. Two readings found nothing.
