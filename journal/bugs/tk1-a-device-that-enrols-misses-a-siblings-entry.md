# A device that enrols beside a sibling is not told of it

Bug: TK1

Found by: `hawser-sim soak --people --direct`, seed 134849921731400, at `3a89e705`.

**How it showed.** Two linked devices enrolled at the same moment. The first never learnt of the second on that connection, so it did not list it, or say which groups it lacked. Any other entry of the list would have been missed likewise, until the next one or the next connection.

**Cause.** An enrolment is answered by its shard's leader, and the list's new entries are pushed by the device's own relay. The second entry overtook the answer, which did not have it, and a gateway dropped whatever came before that answer.

**Fix.** The gateway keeps the latest such entry, and sends it after the answer unless that has it. If there were several, the device sees the gap and asks.

Greeting the device again would also have covered its list of blocks, which can be as stale, though the relays enforce it. But a stolen phone could then have kept its owner's other device out, by changing that list without end.

**Test.** `an_entry_of_the_device_list_that_overtakes_a_ready_follows_it_unless_it_is_in_it`. It was not shown on real relays, where the window is one hop.
