# A gap that could not be filled kept later ones from being filled

Bug: N110

Found by: an independent check of the fixes of X3, with the hostile simulator.

**How it showed.** In seed 280773985529272 of `HAWSER_HARSH=poison,backups --hostile`, a phone was restored from before a poisoned commit, and rejoined. Twenty seconds later it was cut off again.
It never read that gap's messages, although their sender was online and answered.

**Cause.** The phone also asked for the first gap, and each [Answer](x3-a-poisoned-epoch-cannot-be-read.md) began with an epoch that was sealed to the leaf of its original. It took a share that it had no key for as a false one, and
ignored the rest. Had it read on, a long first gap could still have filled every Answer.

**Fix.** A share for which the device has no key is passed over, which costs nothing. One that fails with the right key still ends the Answer. And a supplier gives the latest gap first.

**Cost.** None.

**Test.** `a_gap_that_a_restored_phone_has_no_key_for_does_not_keep_it_from_filling_a_later_one`. Its first case failed before the fix, and its second with only the first half of it. The seed passes with the fix alone, though its trace has changed.

**Checked independently,** and no fault was found. Seed 95752702676354 of `HAWSER_HARSH=poison,backups,days --hostile` was the same bug: on one build, it failed with this fix switched off and passed with it on.
