# Declining a request erased the unsent words of the membership before it

Bug: N97

Found by: not recorded.

**How it showed.** Someone wrote a message offline, and was removed before it could go. Its words stayed in the notice of its failure. She was then added again and declined, and that notice was gone with them.

**Cause.** Declining erases all that follows the notice of the last removal, and the failures that a removal causes were listed just after that notice.

**Fix.** A timeline lists them just before it.

**Cost.** None.

**Test.** `declining_keeps_the_words_that_an_earlier_removal_left_unsent`.

**Checked independently.** Its test fails without the fix. By reading, a removal reports delayed messages before its notice and unsent words straight after it, so no words are left for a later decline to erase.
