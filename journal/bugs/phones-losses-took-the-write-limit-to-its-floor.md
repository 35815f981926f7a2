# Phones' own losses took the write limit to its floor

Found by: the counters of 27 edges on VMs at `ed4e775d`, over WebSocket.

**How it showed.** Within 45 s, the nine edges of one region went from a limit of about 27,000 writes a second to between 10,000 and 16,000. Most had over half a core idle, dropped nothing, and were a few milliseconds from their relay.
On one machine, `scripts/faltering-carrier` made a relay hold every phone's records for a second.

**Cause.** Retransmissions beyond their usual share counted as the machine's own drops, so each second of them took up to a quarter off a ceiling that grows by 0.5% a second.
But two load machines were short of processors, and acknowledged late. A carrier that falters looks the same. Such bursts came every few seconds, whatever the edge wrote, so the ceiling only fell.

**Fix.** Retransmissions have [a ceiling of their own](../../crates/relay/src/flow/ceiling.rs). While heartbeats show that the link has room, a run of them costs a quarter in all, and the ceiling then grows by 2% a review.
[The decision](../decisions/the-write-limit.md#retransmissions-that-phones-cause) has the options and the figures.

**Test.** `a_carrier_that_falters_costs_a_quarter_of_the_limit_and_only_for_as_long` in [`controller.rs`](../../crates/relay/src/flow/controller.rs).
`a_full_way_in_is_relieved_and_then_kept_short` holds the case that the signal is for.
