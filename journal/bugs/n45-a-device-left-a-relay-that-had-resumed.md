# A device left a relay that had just resumed

Bug: N45

Found by: a test that failed when an unrelated change shifted its random numbers; by whom is not recorded.

**How it showed.** `a_stall_of_every_node_costs_few_dials_and_no_connection` failed when an unrelated change shifted the devices' random numbers.

**The cause.** A device leaves a relay that has ignored four repeats of a request, unless that relay is stalled. The repeats were counted during the stall all the same.
So if the timer ran out between the Resumed and the answer, the device left.

**The fix.** The end of a stall clears the count of each group's unanswered repeats.

**The cost.** None.

**The test.** `a_repeat_that_falls_due_just_after_a_stall_does_not_cost_the_connection` forces that order.
