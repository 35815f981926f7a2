# A group that a restore of the relays has lost cannot be left

Bug: N670

Found by: the checks of the unreleased work at `4b984d6`.

Open: A group that a restore of the relays has lost cannot be left.

**Not reached.** No fix has been tried.

**Test.** None yet.
