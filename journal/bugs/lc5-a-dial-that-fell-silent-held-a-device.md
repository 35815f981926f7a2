# A QUIC dial that fell silent held a device for two minutes

Bug: LC5

Found by: `make test` at `251bdb8`.

**How it showed.** `a_device_goes_back_to_quic_where_tcp_is_dropped` timed out there, and in three of ten runs on a starved machine. We first blamed V4's fix, but it went on failing without that.

**Cause,** by reading. The test's firewall passes one packet after the handshake. If that lacks the Challenge, the dial counts as answered and is given 120 s, while TCP is dropped.

**Fix.** A relay that sends no frame within 20 s of its certificate is dialled again.

**Test.** That one, which meets the case only by chance.
