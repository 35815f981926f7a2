# `relay --check` does not try the UDP port

Bug: B3

Found by: the independent test of upgrades at `414cbc76`.

Open: `relay --check` does not try the UDP port.

**How it showed.** `relay --check` does not try the UDP port, so it passes a relay that cannot start.

**Not reached.** No fix has been tried.

**Test.** [`b3_check_misses_the_udp_port.py`](../../audit/bugs/upgrade/b3_check_misses_the_udp_port.py), expected to fail.
