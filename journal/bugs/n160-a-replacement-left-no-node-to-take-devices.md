# A replacement left no node to take devices

Bug: N160
Found by: an independent tester of the operator's tools

**How it showed.** With one of three nodes drained, `replace` accepted the other two, and writes stopped until history had been rebuilt.
A `replace` that named every node passed `--dry-run`, and then failed at its last order, with the rest of the change under way.

**Cause.** Neither a leaving node nor a joining one takes devices, and the cluster refuses to let its last member leave. `drain` and `remove` checked that some node would still take devices, but `replace` did not.

**Fix.** Before it gives any order, `replace` checks that some node which stays is active and ready. In an outage, when no node is ready, it is enough that one is running.
A replacement whose old nodes are all leaving already is not checked, so it can be repeated or called off.

**Cost.** To replace every node takes two commands. For a cluster of one node, those are `add` and `remove`.

**Test.** `a_replacement_that_would_leave_no_node_to_take_devices_is_refused_before_it_begins` fails without the fix. It names every node, and then two of three while the third is drained or down.

**Attacked independently** on real relays. That found [N187](n187-the-last-active-node-could-not-be-replaced.md), which the fix had caused.
