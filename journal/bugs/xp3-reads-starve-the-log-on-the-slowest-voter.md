# Reads starved the log on the slowest voter

Bug: XP3

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

**How it showed.** With 21 of 40 relays left, one of them on a thin link, the mean wait for a quorum rose from 0.2 s to over 20 s once devices began to catch up. The other links had room.

**Cause.** A holder served whatever it was asked for, at up to 64 MiB/s, and readers chose holders by distance alone. The log was one TCP flow among twenty on that link, and every quorum needed it.

**Fix.** While the log's packets queue on a node's link, the node serves and fetches less history. It refuses what would wait long, and readers go elsewhere. See [the decision](../decisions/lateness-shrinks-a-readers-demand.md).

**Measured.** With the scripts [on a machine of their own](../decisions/lateness-shrinks-a-readers-demand.md#on-a-machine-of-their-own), the mean wait for a quorum was 0.6 s, and 0.4 s with keepers refilled, where 1 s is allowed. With ten runnable threads to a core it was 6.1 and 5.2 s. See also [XP10](xp10-a-slow-leader-gave-up-each-hand-over.md).

**Tests.** `a_crowd_does_not_starve_the_log_on_a_thin_link_that_every_quorum_needs`, `a_holder_whose_log_is_delayed_serves_little_and_readers_go_elsewhere`, `history_gets_what_the_log_leaves_of_any_link`, and [the script](../../audit/bugs/peak/xp3_reads_starve_the_log_on_the_slowest_voter.py).

**With the groups abroad.** Home copies had taken most reads out of its script, which now orders the crews' groups abroad and allows 1 s. On a quiet machine of its own, with optimised programs, its case `one_thin_link` held in three runs of three, at 0.5 to 0.7 s. Alternating with those, `3cd4e0b6` took 0.4 to 0.5 s.
One run of a debug build, on a machine with seven times more work than cores, had waited 18.3 s with every send acknowledged. [KA26](ka26-a-relay-that-is-starved-of-processor-keeps-its.md) is the open bug for relays that are short of processor.
