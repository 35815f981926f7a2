# Members who connected only briefly never seated a new phone

Bug: K15

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** Eight members each ran `read` three times, and none seated it.

**Cause.** Only polling found a member, at most every 7 s.

**Fix.** Each gateway remembers for 70 s the groups whose leaders have asked more than once, and says so in the Head. The device then offers to commit, and is not settled until that has ended or gone unanswered.

**Cost.** A `read` may make a commit. If the search is for something that this member cannot do, the `read` takes about 1.2 s longer.

**Test.** `a_member_who_stays_only_until_it_is_settled_seats_a_new_phone` and `a_head_says_for_a_while_that_the_leader_keeps_asking_for_a_member`.
