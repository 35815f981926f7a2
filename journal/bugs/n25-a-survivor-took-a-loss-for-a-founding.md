# An emptied majority went unnoticed if the survivor had only the founding's entry

Bug: N25

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In a simulated run, one node of three went down just after the founding. The other two acknowledged messages, and then both lost their disks. The cold start
resumed from the first node's log, and said nothing. No rule can save those messages, but the cluster should have waited for the operator.

**Cause.** Emptied disks were counted only if some log held an application's entry, so that a founding that was cut short could be repeated.

**Fix.** They are counted if any log holds any entry. Each founder marks its disk as whole when it pledges, so a voter without that mark has been emptied since.

**Cost.** A cluster that loses most of its disks before anyone has used it now needs the operator too.

**Test.** `an_emptied_majority_is_noticed_by_a_node_that_saw_only_the_founding`.
