# One ship's full link was taken for the relay's own

Bug: TL3

Found by: the independent test of [N590's fix](n590-a-regions-loss-at-the-peak-stalls-sends.md). No release had it.

**How it showed.** A relay had 2,400 devices over QUIC on wide links, and 320 over WebSocket behind one link, which filled. It reported a delay of 1.8 s, and sent 1,930 of the others abroad. Their median wait rose from 31 to 106 ms.

**Cause.** The median was of the connections over TCP alone, and was applied to all.

**Fix.** It is now the median of all of a gateway's devices, of which those over QUIC count as having no delay.

The first case then showed a delay of 0 throughout, in two runs on a busy machine. Devices still moved: 1,470 in the first, from before the link filled, and 360 in the second, beside 300 for `67fc2869`, which has no such signal.

**Cost.** A relay with most of its devices on QUIC measures nothing. One link that most of a relay's devices share, at least 128 to each gateway, is still taken for the relay's own.

**Test.** `a_queue_counts_only_if_half_of_the_devices_on_both_transports_meet_it`.
