# At the floor of the write limit, records waited ever longer

Bug: SL3

Found by: the peak at `f1688e7b`. A relay was 21 s late, and made 500 to 1,700 writes a second under a limit of 10,050, with its link 62% busy.

**Cause.** Over QUIC a live write was charged for each packet, and the floor allowed fewer packets than the records filled. A host's pauses took the limit there, and kept gateways from spending it.

**Fix.** [One slow machine must not make the tail](../decisions/one-slow-machine.md#the-write-limit).

**Tests.** `at_the_floor_the_wait_of_live_records_does_not_grow_without_end`, `a_gateway_that_runs_only_now_and_then_makes_as_many_writes` and `heartbeats_that_are_often_late_by_chance_do_not_take_the_limit_to_the_floor`.
