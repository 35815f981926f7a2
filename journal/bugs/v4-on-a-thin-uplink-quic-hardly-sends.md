# On a thin uplink, QUIC hardly sends where WebSocket does

Bug: V4

Found by: the independent test of devices at `414cbc76`.

Open: On a thin uplink, QUIC hardly sends where WebSocket does.

**How it showed.** On a thin uplink a five-letter message takes half a minute or stays queued, where WebSocket takes seconds.

**Not reached.** No fix has been tried.

**Test.** [`v4_quic_chokes_a_thin_uplink.py`](../../audit/bugs/device/v4_quic_chokes_a_thin_uplink.py) and [`client.rs`](../../crates/net/src/quic/client.rs) and [`socket.rs`](../../crates/net/src/quic/socket.rs) and [`stream.rs`](../../crates/net/src/quic/stream.rs) and [`node_plan.rs`](../../crates/relay/src/federation/node_plan.rs) and [`endpoint.rs`](../../crates/relay/src/push/endpoint.rs) and [`handshake_limiter.rs`](../../crates/relay/src/runtime/handshake_limiter.rs) and [`link.rs`](../../testing/harness/src/phone/link.rs), expected to fail.
