# An addition that was made in part was called refused

Bug: N150
Found by: an independent tester of the command line

**How it showed.** `hawser add G chidi dnaa`, with one name misspelt, exited with 3 and said only that dnaa has no device. But chidi was a member, and read the next message. That broke D43 and D57. The timeline's entry was `failed`, which the command line and the web app word as "Not done".

**Cause.** A wish had one outcome for "none of it can be done" and "some of it cannot". A removal of several people had the same fault. So had `create`, `devices share` and `cancel`, which exited with 3 after doing some of their work.

**Fix.** An addition or removal that is refused after some of it was done ends as `Outcome::Partial`, whatever refuses the rest, and also if the part was done inside a gap. Its entry is `partial`, both apps say "Done only in part", and the exit code is 10. The three other commands exit with 10 too. The messages that waited for a partial removal still fail.

Making an addition all or nothing was rejected. One device without a key package would keep everybody out, and a commit of another member may have added some of them before the rest is refused.

**Cost.** There is one more exit code, outcome and kind of entry. An older program cannot read a timeline that has such an entry.

**Tests.** `an_addition_that_is_made_in_part_is_not_called_refused`, `a_group_that_is_made_without_everyone_is_not_called_refused`, `an_addition_of_which_some_cannot_be_made_ends_as_partial`, `a_removal_that_spares_one_of_two_ends_as_partial_and_its_message_is_not_sent` and `an_addition_that_was_made_in_part_inside_a_gap_ends_as_partial`. Three older tests had expected a refusal of an addition that they showed to be made in part, and now expect `Partial`. The checks of the simulator, the harness and the random histories ask the same grounds of a partial outcome as of a refusal. In `audit/promises/melee.py`, only a request about a person with two devices may end so. No test covers the web app's wording, or the new code of `devices share` and `cancel`.

**Attacked independently** on real relays. Nothing was found, and by reading the changed tests and checkers are as strict as they were. Exit code 10 from `devices share` and `cancel`, and the web app's wording, were not tried.
