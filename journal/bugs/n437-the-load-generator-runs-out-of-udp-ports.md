# The load generator runs out of UDP ports

Bug: N437

Found by: a comparison with release 0.1.0, which therefore has no figures for QUIC.

Over QUIC, `hawser-load` stopped with "Address already in use" once a machine had more phones connected than ephemeral ports, usually 28,000. So `make bench` failed.

Each phone bound its own UDP socket to the wildcard address, and so took a whole port. TCP shares a port among destinations.
Each relay on loopback is now dialled from its own address of 127.0.0.0/8. That gives QUIC the limit that TCP has, of 28,000 phones for each relay, and a relay still sees one address, which matters to its handshake limiter.
Off loopback the limit is still for the whole machine, and the error now names the setting that raises it.

The test is `a_dial_to_one_relay_on_loopback_takes_no_port_from_dials_to_another`.
