# Early data starved a QUIC handshake

Bug: N431

Found by: `a_crowd_that_dials_at_once_is_served_and_leaves_nothing_behind`, which left a dial waiting in 4 runs of 70.

**Cause.** Data that went out with the relay's first flight filled the congestion window. If part of the ServerHello was lost, the device had no keys with which to acknowledge that data, and the relay had no room to send the lost part again.
A relay sends only a Challenge or a refusal so early, so we do not know that it ever happened outside the test.

**Fix.** At most 1 KiB is sent before the handshake is done.

**Test.** `early_data_leaves_room_to_send_a_lost_server_hello_again`.
