# One relay that fell silent in a QUIC handshake kept a device from the others

Bug: VD2

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** With TCP dropped, and one relay of three cut off after its first packets, `send` took 120 s.

**Cause.** A device makes one QUIC handshake at a time, to spare a thin uplink. The silent one kept its turn.

**Fix.** A handshake gives up its turn after 3 s without a packet. That send now takes 4 to 6 s.

**Test.** [`vd2_one_silent_dial_holds_all_others.py`](../../audit/bugs/carrying/vd2_one_silent_dial_holds_all_others.py).
