# A slow relay kept its devices, and got its shards back

Bug: SL4

Found by: the peak at `f1688e7b`, and `workloads/slow-relay.toml`.

**Cause.** Referrals waited behind the write limit. Newcomers were turned away only within the takers' intake. Shards came back 8 s after the log had caught up, however late deliveries were. And a process that is kept from running could not time most of its own delay.

**Fix.** [One slow machine must not make the tail](../decisions/one-slow-machine.md#shedding).

**Tests.** `a_referral_does_not_wait_for_the_write_limit`, `a_late_relay_lets_in_one_of_a_crowd_for_each_piece_of_advice`, `a_late_node_keeps_its_shards_but_has_none_back_until_it_has_recovered`
and `a_leader_that_is_starved_of_processor_time_loses_its_devices_and_its_shards`.
