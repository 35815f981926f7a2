# `call-off` through a cut-off node undoes a confirmed order

Bug: K20

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** `call-off` through a cut-off node undoes a `drain` that the cluster had confirmed.

**Cause.** The command reverted whatever it had withdrawn and then found recorded, whenever that had been recorded.

**Fix.** Each node reports how long it has had each entry of the list. The command leaves a change that any ready node had before the command began, and fails as too late.

**Test.** `a_drain_that_was_on_record_before_the_call_off_began_is_left_as_it_is` in [`call_off.rs`](../../crates/cli/tests/relays/call_off.rs).
