# A device stays on UDP that is cut or barely works

Bug: U2, O10, F14

Found by: the independent test of the public interfaces at `414cbc76`.

**How it showed.** A network whose TCP is sound, and whose UDP carries a handshake but little more.

**Cause.** Any packet from the relay, even a repeat, counted as an answer, and a link was judged only after its successor had been dialled.

**Fix.** A cut connection now gives WebSocket the head start, by [the race's rule](../decisions/neither-transport-is-left-out.md). The cases of a cut, in either direction or after 40 packets, hold.
A connection that [loses packets while it carries under about 1 Mbit/s](../../crates/net/src/quic/goodput.rs), for 1.5 s of transfer, opens a WebSocket. If that succeeds, the device leaves QUIC for ten minutes.

**Cost.** A link that is thin and lossy for TCP too pays two handshakes in vain. The two are not compared, so a device also moves where TCP connects but is the slower.

**Test.** `a_device_falls_back_where_only_its_own_udp_is_cut`. [`o10_poor_udp.py`](../../audit/bugs/outside/o10_poor_udp.py) was expected to fail.
