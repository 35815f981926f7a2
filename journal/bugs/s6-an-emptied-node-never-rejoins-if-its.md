# An emptied node never rejoins if its peers have moved

Bug: S6

Found by: the independent test of the operator's tools at `414cbc76`.

**How it showed.** An emptied node ignores the addresses in `learned/nodes.toml`, and never rejoins after its peers have moved.

**Cause.** The learned nodes counted only if the configuration lacked them, whatever their addresses.

**Fix.** A peer's listed, configured and learned addresses are dialled in turn. Choosing by the files' dates was not built, as either may be the stale one.

**Test.** `an_emptied_node_dials_the_addresses_that_it_had_learned` in [`copies.rs`](../../crates/cli/tests/relays/copies.rs).
