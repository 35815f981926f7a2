# The block list is unsigned

Bug: K13

Found by: the review of the project's own records at `414cbc76`.

Open: The block list is unsigned, so a captured relay or a stolen phone can make a person decline groups.

**Weighed, and not built.** Signing each entry is not enough. A relay could still name somebody who really is blocked as a Seat's adder, so every such offer would have to cost a tree. And a recovery revokes the very devices that
signed, so their entries must either stay good, which leaves the thief's, or lapse. A forged list cannot cost a device a group that it already shows as an ordinary one.

**Test.** `a_block_that_a_relay_forges_leaves_no_group`, which is expected to fail.
