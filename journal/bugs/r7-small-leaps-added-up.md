# One node's small leaps added up in the log's time

Bug: R7

Found by: the independent review of `48cb672` (consensus; the simulators). A soak of the simulator had shown one case before.

**How it showed.** A leader whose monotonic clock leapt by 350 ms each second put the log's time 195 s ahead in ten minutes, and
history expires by that time. In seed 555001441 of the simulator, two leaps put one node's time 274 ms ahead.

**Cause.** A node added up to 500 ms of its own monotonic time to a clock reading, to bridge the gap until the next. A leader dated
entries by the sum. A node whose wall clock is over a second behind the log votes for the log's time plus what has elapsed, so
the leader's addition came back as sound nodes' votes, and the next leap was added on top.

**Fix.** Nothing is bridged. A reading counts for what it said, in beacons too, so the agreed time is always a value that a
majority has reached by its own clocks. Basing the vote on the log's time less 500 ms would have stopped the sum, but would have left
each single leap in the log.

**Cost.** The agreed time advances in steps, and lags by up to a heartbeat plus the delay from the peer that completes the
majority: 144 ms for three nodes in three regions, or 179 ms where that is the farthest peer. A node reviews the clocks on every beacon that is later than its agreed time. More
entries share a date, so a rollback that loses only entries of the same date as the last survivor cannot be
[proved](../../crates/sequencer/src/continuity.rs) by their dates. The latency of forwarding is now measured by the machines' wall clocks.

**Tests.** `one_nodes_leaps_do_not_add_up_once_the_wall_clocks_have_been_set_back`,
`one_nodes_leaps_do_not_add_up_where_sound_clocks_differ_a_little` and `no_short_leap_of_one_nodes_clocks_puts_any_node_ahead`.

**Tests that changed,** in the cluster's `scenarios/clocks.rs`. `one_wrong_clock_changes_nothing_and_a_jump_by_all_is_followed` allowed
100 ms either way, which nothing without a bridge can meet with a heartbeat of 100 ms. It now allows 144 ms behind and nothing ahead.
`assert_never_ahead` allowed a second ahead, and now allows nothing. `a_leap_of_a_nodes_monotonic_clock_adds_nothing_to_its_agreed_time`
passed a later instant as an argument, and now makes the clock leap.

These three changes were checked independently. The last two are stricter. The first is 44 ms looser behind and 100 ms stricter ahead, and only a time that is ahead
loses history. The 44 ms are the fix's cost. But its wait of 250 ms, which is older than this fix, and its 144 ms hold only at some phases of the heartbeats: two heartbeats and three
delays, or 328 ms, can pass before a jump is agreed. It is kept, and `wrong_clocks_are_outvoted_and_a_jump_is_followed_at_any_phase_of_the_heartbeats` checks the
true bounds every millisecond, with forty seeds.

**The lag showed in one test.** `an_mls_rs_member_joins_talks_commits_and_agrees` stocked a key package whose lifetime began in the present second, and the relay
refused it once, as its agreed time had not reached that second. The protocol has always asked clients to start a lifetime a little in the past, so the test's
member now does. A client that ignores this rule is refused more often than before.

That change was checked independently. The rule is in docs/protocol.md, which asked for it before this fix, and the test's assertions are the same.
