# Any gateway reveals the reset token of another's QUIC connection

Bug: O11

Found by: the independent test of what lies outside the product at `414cbc76`.

**Cause.** A relay's gateways share a port and a reset key, and the sender's address picks the gateway. Whoever had seen a connection's ID could send it from another address, and be answered with the token that ends that connection.

**Fix.** The process [knows the IDs that are in use](../../crates/net/src/quic/live_ids.rs), and no gateway answers one of those with a reset.

**Cost.** A few hundred bytes for each connection. A device whose address has changed finds out by its own timeout, as it already did when its packets reached the same gateway.

**Test.** `no_listener_resets_a_connection_that_another_has_open`.
