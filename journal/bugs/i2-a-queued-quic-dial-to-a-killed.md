# A queued QUIC dial to a killed relay holds up all other dials

Bug: I2

Found by: the independent test of stalls at `414cbc76`.

Open: A queued QUIC dial to a killed relay holds up all other dials.

**How it showed.** A QUIC dial that a relay has queued never learns that the relay was killed, and keeps the device from dialling others.

**Not reached.** No fix has been tried.

**Test.** [`i2_a_queued_dial_outlives_its_relay.py`](../../audit/bugs/stalls/i2_a_queued_dial_outlives_its_relay.py), expected to fail.
