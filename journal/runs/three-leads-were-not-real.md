# Three leads were not real

| Lead | Why it does not happen | Test |
|---|---|---|
| KL3: nodes that lag attest a list without a new phone | A node signs only after a read of the account's shard that began after the Lookup | `a_phone_that_enrols_while_most_nodes_apply_nothing_reads_the_next_message` |
| KL5: a block misses an Add proposal, or an addition that waits for a carrier | Each is held against the blocks when a Turn is handed out. By reading, a block that comes during that Turn is too late | `a_blocked_persons_proposal_to_add_is_handed_to_nobody`, `an_addition_that_waits_for_a_carrier_stops_at_a_later_block` |
| KL10: a moot leave has a message refused between two seats | A device has not caught up until its offers have ended, and by then the leave has | `a_device_whose_queued_leave_is_moot_takes_a_message_as_soon_as_it_has_caught_up` |
