# `accept` reported success for what a decline elsewhere could still undo

Bug: KA14

Found by: the review of the journal at `598afa08`.

**How it showed.** With no signal, `accept` said "Accepted" and exited with 0. A decline on her laptop then took both devices out.

**Cause.** To the laptop, an acceptance that has not reached the relays looks like none, and no rule can tell them apart. What was wrong is that the phone called it done.

**Fix.** If she has another device, `accept` waits until the relays have the acceptance, and otherwise exits with 4. One that has exited with 0 is not undone by a later decline. One that is only queued can be, like any queued change.

**Test.** `audit/bugs/device/ka14_an_acceptance_that_is_only_queued_says_so.py`.
