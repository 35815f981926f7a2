# The bindings' `exchange` can say that nothing is left before it has begun

Bug: XD13

Found by: the independent test of a person's devices at `598afa08`. What follows is of that commit.

**How it showed.** The bindings' `exchange` can say that nothing is left before it has begun.

- **Steps.** With a round trip of 100 ms: `share_with(new)`, wait while `exchange().sending`, then `stop`.
- **Got.** `sending` is never true, and the new phone has 0 of 100 messages.
- **Breaks.** "Whether this one has some that have yet to reach the relays."
- **Cause.** `crates/chat/src/siblings.rs:222` uses `has_work` (`orders.rs:97`), which leaves out an order that waits for a seat.
- **Rule.** `sending` is true while the device's own addition of that sibling is queued.

**Fix.** `sending` is true from the order until the log has its last parcel, whatever it is waiting for. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `a_phone_is_sending_from_the_order_until_the_relays_have_all`, and `audit/bugs/device/xd13_exchange_says_done_before_it_begins.py`.
