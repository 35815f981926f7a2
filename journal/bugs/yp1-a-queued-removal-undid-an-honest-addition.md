# A queued removal undid an honest addition

Bug: YP1

Found by: the review of what the guides admit at `598afa08`.

**How it showed.** Ana queues Ben's removal while offline. An admin adds Dana and removes Ben, and Dana adds him again. Ana connects, and Ben is removed once more.

**Cause.** [N27's rule](n27-targets-defeated-a-queued-removal.md) went by who *could* have asked for an addition. Where anyone may add, any newcomer at all counted as the target's accomplice.

**Fix.** Commits now say who asked, so it goes by that. Only an addition that a target asked for, or a further device of a target's own, counts as theirs.

**What is left.** Once a target has added anybody else, every later addition of a target is undone, whoever asks, as the removal does not keep who its accomplices are. So is one in commits that have expired unread. Either errs towards the removal that the user asked for.

**Test.** `a_removal_yields_to_an_addition_that_none_of_its_targets_had_a_hand_in`.
