# On a thin uplink, QUIC hardly sends where WebSocket does

Bug: V4

Found by: the independent test of devices at `414cbc76`.

Open: On an uplink of 20 kbit/s, the first send takes three times as long as over WebSocket alone.

**How it showed.** On a thin uplink a five-letter message takes half a minute or stays queued, where WebSocket takes seconds.

**Cause.** Several QUIC handshakes at once filled the uplink. The winner's Hello then took so long that the search began again, and its next winner closed that link.

**Tried.** [One QUIC handshake is under way at a time](../decisions/neither-transport-is-left-out.md), and a Hello is given as long as its handshake took. The first change alone left two sends of three queued after 30 s at 20 kbit/s, as each slow WebSocket drew a QUIC dial of its own. With those taking turns too, three sends took 13 to 18 s there, against 5 s over WebSocket. At 40 kbit/s they took 3 to 5 s, against 3 s.

Dropping QUIC when its first answer came late was worse, at 25 s. By then each dial had sent several full packets, and the WebSockets began again behind them.

Stopping QUIC after one packet that had no answer in 0.4 s gave 6.4 s. That was undone, as devices then failed to connect in time where only UDP works (DC4).

**Test.** [`v4_quic_chokes_a_thin_uplink.py`](../../audit/bugs/device/v4_quic_chokes_a_thin_uplink.py), expected to fail.
