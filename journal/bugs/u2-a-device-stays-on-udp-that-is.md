# A device stays on UDP that is cut or barely works

Bug: U2, O10, F14

Found by: the independent test of the public interfaces at `414cbc76`.

Open: A device stays on UDP that is policed to a trickle, although TCP is sound.

**How it showed.** A network whose TCP is sound, and whose UDP carries a handshake but little more.

**Cause.** Any packet from the relay, even a repeat, counted as an answer, and a link was judged only after its successor had been dialled.

**Tried.** A cut connection now gives WebSocket the head start, by [the race's rule](../decisions/neither-transport-is-left-out.md). The cases of a cut, in either direction or after 40 packets, hold. Policed UDP has had no attempt.

**Test.** `a_device_falls_back_where_only_its_own_udp_is_cut`. [`o10_poor_udp.py`](../../audit/bugs/outside/o10_poor_udp.py) is expected to fail.
