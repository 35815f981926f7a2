# Reads starved the log on the slowest voter

Bug: XP3

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

**How it showed.** With 21 of 40 relays left, one of them on a thin link, the mean wait for a quorum rose from 0.2 s to over 20 s once devices began to catch up. The other links had room.

**Cause.** A holder served whatever it was asked for, at up to 64 MiB/s, and readers chose holders by distance alone. The log was one TCP flow among twenty on that link, and every quorum needed it.

**Fix.** While the log's packets queue on a node's link, the node serves and fetches less history. It refuses what would wait long, and readers go elsewhere. See [the decision](../decisions/lateness-shrinks-a-readers-demand.md).

**Not shown.** In one run of the script, on debug programs and a loaded machine, the mean wait for a quorum was 0.6 s. With keepers refilled it was 1.3 s, where 1 s is allowed, and that run had waited 1.8 s before any read.

**Tests.** `a_crowd_does_not_starve_the_log_on_a_thin_link_that_every_quorum_needs`, `a_holder_whose_log_is_delayed_serves_little_and_readers_go_elsewhere`, `history_gets_what_the_log_leaves_of_any_link`, and [the script](../../audit/bugs/peak/xp3_reads_starve_the_log_on_the_slowest_voter.py).
