# A crowd of readers collapsed a sound cluster

Bug: XP1

Found by: the trace of `peak-loss.toml` on forty relays at `598afa08`.

**How it showed.** On 13 relays with links of 2 MB/s, 1,200 devices returned within 4 s. After 150 s the links were still full, 3% of what they carried was history for devices, and half of the sends had not been acknowledged.

**Cause.** Reads had no congestion window. A piece that was late was asked for again, and then from a dearer source, and nothing was withdrawn. So each late read added to the load.

**Fix.** All of a reader's transfers share one delay-based window. A piece is asked for again only once its holder has answered a later request, and a read that nobody wants is withdrawn. See [the decision](../decisions/lateness-shrinks-a-readers-demand.md), and [the gateway's part](../decisions/a-gateway-peeks-and-never-asks-twice.md).

**Measured.** With the scripts [on a machine of their own](../decisions/lateness-shrinks-a-readers-demand.md#on-a-machine-of-their-own), the crowd took 41 s and every send was acknowledged. But a quorum took 4.8 s in the worst ten seconds, which is a lead.

**Tests.** `a_larger_crowd_of_readers_is_served_as_fast`, `reads_over_a_thin_link_wait_for_their_keepers_and_cross_it_once`, `the_window_fills_any_path_with_a_short_queue_and_nothing_is_asked_for_twice`, and [the script](../../audit/bugs/peak/xp1_a_crowd_of_readers_collapses_a_sound_cluster.py).
