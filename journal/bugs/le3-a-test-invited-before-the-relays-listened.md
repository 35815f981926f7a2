# The bindings' tests could invite before any relay listened

Bug: LE3

Found by: `make test` at `70c520d`.

**How it showed.** One test's `hawser invite` was refused by all three relays.

**Cause.** The tests started the relays and went straight on. That command fails at once if nothing listens, as it did in `414cbc76`. Their logs were not kept, so we infer that they had yet to bind.

**Fix.** The tests wait until each relay listens, and fail if one exits.

**Test.** Every test in `crates/ffi/tests`.
