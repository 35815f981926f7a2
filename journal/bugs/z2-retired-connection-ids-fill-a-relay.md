# One QUIC connection grew a relay's memory until it died

Bug: Z2
Found by: the independent test of the guards at `414cbc76`

A peer acknowledged nothing, and retired seven connection IDs in each packet. The relay grew by about 340 bytes a packet, and aborted after 4.8 million.

**Cause.** The endpoint issued an ID for each that was retired. `quinn-proto` 0.11.19 queues those without limit while the congestion window is full, and lets a peer retire one that has not been sent.

**Fix.** Connections do not migrate, so a peer has no use for many. After 128 retirements no more are issued, and the connection fails. Relays and devices share that code.

**Test.** `a_peer_that_keeps_retiring_connection_ids_is_given_no_more_and_fails`.
