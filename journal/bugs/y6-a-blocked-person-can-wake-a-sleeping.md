# A blocked person can wake a sleeping phone every minute

Bug: Y6

Found by: the independent test of push and the bindings at `414cbc76`.

**How it showed.** Ben left Mal's group and blocked him. Mal added him again, and woke his phone with a mention every minute.

**Cause.** The last report still listed the group, and blocks and the adder's ration applied only to groups that were not listed.

**Fix.** A cursor from before the present seat counts as no listing, apart from a mute.

**Test.** `a_blocked_person_wakes_nobody_through_a_group_that_was_left`.
