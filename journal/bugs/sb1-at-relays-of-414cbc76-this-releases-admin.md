# At relays of `414cbc76`, this release's `admin remove` returns before history is safe

Bug: SB1

Found by: the independent test of upgrades and restores at `9c3e7339`.

**How it showed.** Step 1 of the upgrade, with the operator's new program. Its `remove` does not wait for history at relays of 414cbc76.

**Cause.** C21's fix read the exposed bytes from the relay's status, with zero as the default. Relays of `414cbc76` do not report them.

**Fix.** The figure is optional, and a removal of votes is refused before it begins if it is missing. The message says to use that release's program.

**Test.** `a_relay_that_does_not_say_what_is_exposed_is_not_taken_to_say_nothing_is`.
