# One missed message waits behind every backlog

Bug: XP4

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

**How it showed.** Sends took 102 to 130 s on relays that had about 3,700 reads pending. On one machine, a device that had missed one message took 32 s to send beside a crowd, and 5 s if it had missed none.

**Cause.** A gateway queued every read that found its window full, and only then did the node find that the record was in memory. A device asked for precedence only if it was over 32 records behind. It cannot send until it has read the group.

**Fix.** A read that is queued is first made as a peek at the node's memory, and a group with a message or a removal waiting is listed as open however little it lacks. See [the decision](../decisions/a-gateway-peeks-and-never-asks-twice.md).

**Tests.** `a_record_that_is_in_memory_waits_for_no_crowd` and its neighbours, `a_peek_crosses_to_the_relay_and_its_miss_ends_no_other_read` and `a_waiting_message_opens_its_group_however_little_that_lacks`.
