# `relay --check` does not try the UDP port

Bug: B3

Found by: the independent test of upgrades at `414cbc76`.

**How it showed.** `relay --check` does not try the UDP port, so it passes a relay that cannot start.

**Cause.** The check bound only TCP.

**Fix.** It tries the UDP port too, unless the running relay holds that. Release 0.1.0 does not, and is known by having no record of its formats. The trial does not share the port, which would divert a running relay's packets. Both errors say UDP.

**Test.** `a_check_finds_a_udp_port_that_another_program_holds`.
