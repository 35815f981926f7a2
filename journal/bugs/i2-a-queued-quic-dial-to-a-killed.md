# A queued QUIC dial to a killed relay holds up all other dials

Bug: I2

Found by: the independent test of stalls at `414cbc76`.

**How it showed.** A QUIC dial that a relay has queued never learns that the relay was killed, and keeps the device from dialling others.

**Cause.** A queued QUIC handshake sends nothing, so it drew no error. The failure of the WebSocket that raced it was ignored.

**Fix.** That failure has the handshake send again, which shows whether its relay is there. Failing the dial outright would have shut out networks that reject TCP.

**Test.** [`i2_a_queued_dial_outlives_its_relay.py`](../../audit/bugs/stalls/i2_a_queued_dial_outlives_its_relay.py).
