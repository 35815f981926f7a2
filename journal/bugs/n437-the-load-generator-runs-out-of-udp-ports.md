# The load generator runs out of UDP ports

Bug: N437

Found by: a comparison with release 0.1.0, which therefore has no figures for QUIC.

Open: Over QUIC, `hawser-load` stops with "Address already in use" once a machine has more phones connected than ephemeral ports, usually 28,000, as in `harbor-day.toml`; give it `--transport websocket`.

Each phone binds its own UDP socket to the wildcard address, and so takes a whole port. TCP shares a port among destinations. Phones on loopback could bind to different addresses of 127.0.0.0/8.

**Test.** There is none yet.
