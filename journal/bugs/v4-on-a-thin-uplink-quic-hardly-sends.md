# On a thin uplink, QUIC hardly sends where WebSocket does

Bug: V4

Found by: the independent test of devices at `414cbc76`.

**How it showed.** On a thin uplink a five-letter message takes half a minute or stays queued, where WebSocket takes seconds.

**Cause.** Several QUIC handshakes at once filled the uplink. The winner's Hello then took so long that the search began again, and its next winner closed that link.

**Tried.** [One QUIC handshake is under way at a time](../decisions/neither-transport-is-left-out.md), and a Hello is given as long as its handshake took. The first change alone left two sends of three queued after 30 s at 20 kbit/s, as each slow WebSocket drew a QUIC dial of its own. With those taking turns too, three sends took 13 to 18 s there, against 5 s over WebSocket. At 40 kbit/s they took 3 to 5 s, against 3 s.

Dropping QUIC when its first answer came late was worse, at 25 s. By then each dial had sent several full packets, and the WebSockets began again behind them.

**Fix.** QUIC stops after one packet if that has had no answer in 0.4 s, and the WebSocket goes on. QUIC is dialled again 3 s later, or 8 s if TCP has connected. Three sends at 20 kbit/s each took 6.4 s, against about 5 s over WebSocket.

**Cost.** With a round trip of over 0.4 s a device uses WebSocket, and where TCP is dropped too it connects 3.4 s later.

**Test.** [`v4_quic_chokes_a_thin_uplink.py`](../../audit/bugs/device/v4_quic_chokes_a_thin_uplink.py), which was expected to fail.
