# Nobody was told who had made a poisoned commit

Bug: X6

Found by: the independent review of `48cb672` (the sequencer).

**How it showed.** The remedy for a member that keeps poisoning is to remove it. The apps said only "a member's key change could not be read", and
show no commit that only changes keys, so nobody knew whom to remove.

**The cause.** A gap had a cause but no author.

**The fix.** The gap now carries the member that signed the commit, and both apps show that person's handle in its reason. If the commit was a rejoin,
its author may be honest and the previous committer's GroupInfo bad, so both are named, and the text says that either may be at fault. A reseat's author is
named only if the device holds the secret of the package that was used. A first Welcome is not signed, and a relay could have spoilt it, so it names nobody.
The simulator fails a gap that names only honest members.

**The cost.** The device's store has one more field for each group.

**The tests.** `a_gap_names_the_author_of_the_commit_that_could_not_be_read`, and a new assertion in
`a_poisoned_rejoin_delays_the_honest_author_of_the_commit_before_it_by_seconds`.
