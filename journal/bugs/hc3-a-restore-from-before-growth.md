# After a restore from before the cluster grew, devices add nobody

Bug: HC3

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Three nodes grew to seven, and the three were restored. Devices still wanted four signatures, and `resume`, `wait` and `status` said nothing.

**Cause.** With no count and no lost node, the count is taken to be right, so none is published. It came with A25's fix.

**Fix.** [The nodes sign their own number](../decisions/the-nodes-count-themselves.md) after each cold start, which is enough if they are a majority of the later number. `admin resume` adds the authority's word whenever it has the key.
Without it, three of seven look just like a captured minority. Devices give their number in each Lookup, so `status` then says what is wrong and what to run.

**Test.** `devices_learn_of_growth_without_the_authority_and_of_a_restore_from_before_it_by_resume`.
