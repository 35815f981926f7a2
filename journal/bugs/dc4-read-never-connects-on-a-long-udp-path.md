# `read` does not connect where only UDP works and the round trip is long

Bug: DC4

Found by: the independent test of the fixes at `c8a84c5a`.

**How it showed.** From 450 ms if TCP stalls, and at 600 ms if it is dropped, `read` printed old messages with a warning.

**Cause,** by reading. V4's fix makes slow QUIC wait 3.4 or 8.4 s for WebSocket, and `read` allows 5 s.

**Fix.** That part of V4's fix is undone.

**Test.** [`dc4_read_never_connects_on_a_long_udp_path.py`](../../audit/bugs/carrying/dc4_read_never_connects_on_a_long_udp_path.py).
