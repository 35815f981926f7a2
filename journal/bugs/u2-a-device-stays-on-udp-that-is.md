# A device stays on UDP that is cut or barely works

Bug: U2, O10, F14

Found by: the independent test of the public interfaces at `414cbc76`.

Open: A device stays on UDP that is cut or barely works, although TCP is sound.

**How it showed.** A network whose TCP is sound, and whose UDP carries a handshake but little more.

**Not reached.** No fix has been tried.

**Test.** [`o10_poor_udp.py`](../../audit/bugs/outside/o10_poor_udp.py) and [`u2_cut_quic_never_falls_back.py`](../../audit/bugs/public/u2_cut_quic_never_falls_back.py), expected to fail.
