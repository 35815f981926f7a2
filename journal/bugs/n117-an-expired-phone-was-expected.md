# The simulator expected an expired phone to be added with its owner

Bug: N117

Found by: a run of the simulator with hostile members; by whom is not recorded.

**How it showed.** In seed 121056924768780 of `HAWSER_HARSH=stormy,strict,terms,days,people --hostile`, a wish to add a person ended as done, and the checker called that untrue (P14). In another run it said the same of one that was moot.

**Cause.** The checker judges such a wish as if it had named all of that person's phones. One of the two had expired, so the device rightly added only the other.

**Fix.** A wish that named the person may leave out a phone whose term had run out when the wish ended, if the person's other phone is in the group. A wish that named the phone still may not.

**Cost.** None.

**Test.** `an_addition_may_leave_out_a_phone_only_if_it_named_the_owner_and_the_phone_has_ended` fails without the fix. At `02aa977` the seed makes the same wish, and passes with the fix.

**Checked independently, and narrowed.** At first it excused a phone that expired at any time in the run, even weeks after the wish. The test now has that case too.

Narrowed so, 941 seeds of `HAWSER_HARSH=terms,days` from 76069001641000 passed.

A second check found by reading that the narrowed rule excuses only phones that the first one did.
