# An addition was refused because of the commit that carried it out

Bug: EC2

Found by: a soak of the simulator, in seeds 98095659698347 and 98095659698460 of 300.

**How it showed.** A member asked twice for a person's new phone to be added, and then for her old one to be removed. One commit did both. The second request ended as refused, because it "would undo a change", although the new phone was in the group.

**Cause.** That commit ends the person's place and begins another. Any end of a place barred her from the additions that had not begun.

**Fix.** A device's own commit does not bar a person to whom it gives another device.

**Test.** `an_addition_is_not_refused_for_the_commit_that_carries_it_out`.
