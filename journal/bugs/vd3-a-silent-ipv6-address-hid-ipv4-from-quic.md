# A silent IPv6 address hid IPv4 from QUIC

Bug: VD3

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** Where IPv6 and TCP were both dropped, a device never reached relays whose names have both kinds of address.

**Cause.** QUIC tried a host's addresses in turn, and the dial expired on the first.

**Fix.** It races them, 250 ms apart, as TCP does.

**Test.** [`vd3_a_silent_ipv6_address_hides_ipv4_from_quic.py`](../../audit/bugs/carrying/vd3_a_silent_ipv6_address_hides_ipv4_from_quic.py).
