# A new phone shows requests that she had turned away

Bug: DD8

Found by: the independent test of the fixes at `e6414bd8`.

**The fault.** A replacement phone shows requests by somebody whom you blocked on a phone that was never upgraded, until you block them again.

**Cause.** Her acceptance of a group outlasts it. The new phone never has that group, so it never knows all her contacts (DD7). Only the lost phone would have signed its old block (DD8).

**An earlier fix** of DD7. Before it shows a repeat for that reason, a device asks the relays which of her accepted groups she is no longer in.
A record by the device that leaves would have missed a removal that the lost phone never read.

**DD8 stayed open.** The block is unsigned, and its only witness is lost, so the new phone gets the same bytes as from a relay that forged it: see [CD2](cd2-a-block-that-cannot-be-verified.md).

**Fix.** Now [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md). The old block is in their list already, and needs no signature. A repeat of a declined request (DD7) now shows, by design.

**Test.** `an_earlier_releases_block_holds_on_every_later_phone`.
