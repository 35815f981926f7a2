# Five small answers of the operator's commands are wrong

Bug: S20

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** Five small ones, each a case.

**Cause.** Five, all different. The last group of a bare IPv6 address was taken for a port. `directory.key` was not among the files that `forget` deletes. A failure to write the folder failed a change that was done. `admin` was never given `--timeout`. And a node judged its peers' heartbeats by its own timeout.

**Fix.** Such an address is refused, the key is deleted, and the failure is a warning. `--timeout` ends any wait with exit code 5, though `HAWSER_TIMEOUT` does not, as it suits devices. Every node beats as often as its quickest peer, so a longer heartbeat takes effect once all have it.

**Test.** `an_ipv6_address_needs_brackets_and_an_unwritable_folder_fails_no_change`, `a_folder_with_a_clashing_spare_can_end_an_outage` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs), `a_full_node_is_no_spare_and_makes_up_for_no_removal` in [`spares.rs`](../../crates/cli/tests/relays/spares.rs), and `a_longer_heartbeat_can_be_rolled_out` in [`detection.rs`](../../crates/cluster/tests/cluster/scenarios/detection.rs).
