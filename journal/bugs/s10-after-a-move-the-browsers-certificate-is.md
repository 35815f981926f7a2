# After a `move`, the browsers' certificate is checked against the old host

Bug: S10

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** After `move`, the certificate for browsers is judged against the old host.

**Cause.** The host came from the `federation.toml` with which the process had started.

**Fix.** Status, the metric and `--check` take it from the node's entry on the cluster's list.

**Test.** `the_certificate_for_browsers_is_judged_by_the_address_that_devices_are_told` in [`diagnostics.rs`](../../crates/cli/tests/relays/diagnostics.rs).
