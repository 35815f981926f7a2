# After a rollback the relays handed out spent key packages

Bug: B16

Found by: the independent test of upgrades at `414cbc76`.

A new group's Welcome was for a package whose secret the device had erased.

**Cause.** The relays had forgotten the claim. A device restocked only for another batch, or a low stock.

**Fix.** Packages are handed out in order, so the relay's count says which it holds. If any of those is spent, the device replaces them all. It must connect once after the rollback for that.

**Test.** `packages_are_replaced_if_the_relays_have_forgotten_that_one_was_claimed`.
