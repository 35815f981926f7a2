# Some lists in requests are decoded before their size is checked

Bug: Z14

Found by: the independent test of the guards against bad input at `414cbc76`.

**How it showed.** A BlockList's entries, and the Siblings in a commit's Warrants, are decoded without being weighed.

**Cause.** The tables that weigh a message before it is decoded lacked a BlockList's entries, and the lists inside a Removal that a commit carries.

**Fix.** We went through every `repeated` field of the protocol, and added those, and a Turn's newcomers. The lists of bare ids in a notice swell only eightfold, and stay out.

**Test.** `the_lists_of_a_removal_in_a_commit_are_weighed` and `a_frame_of_many_requests_of_empty_items_does_not_swell`.
