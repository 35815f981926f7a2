# One failed parcel has all the history sent again

Bug: RP6

Found by: the design of the rules for a person's data at `598afa08`, by reading.

**How it showed.** The relays refuse one parcel of four, once. The device sends all four again, which counts against its person's daily quota of files. After five such failures it gives the order up.

**Cause.** A failure in the own channel, even of a read mark, named no order. So every order began again.

**Fix.** An order keeps what each queued parcel holds until the log has it, and owes only that again. See [the decision](../decisions/an-order-is-a-debt.md).

**Test.** `only_a_parcel_that_has_failed_is_sent_again`.
