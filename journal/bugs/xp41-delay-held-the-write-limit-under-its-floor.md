# After one burst of loss, delay alone held the write limit under its floor

Bug: XP41

Found by: [the peak with failures](../runs/the-peak-with-failures-again.md), on forty relays.

**How it showed.** On eight of the 21 survivors, records waited 4 to 9 s in the gateways, and 3,000 to 14,000 handshakes queued. The worst had a write limit of 2,500 to 6,800 for 40 s, with few retransmissions after the first seconds. It meanwhile sent other relays up to 38 MB/s of history.

**Cause.** Loss may take the limit below its floor. It then stayed there until delay let it grow, but its target is 6 ms, and history's is 80. So history kept it down.

**Fix.** After 1.5 s without such a loss, the lower floor rises by 3% at each review, until it is the usual one again.

**Cost.** A link that really carries under 10,000 writes a second overflows briefly every few seconds. The controller's model still loses under 1% of packets.

**Test.** `once_no_more_packets_are_lost_delay_alone_does_not_keep_the_limit_below_the_floor`.
