# A captured relay with a revoked clerk's key can seat readers in that clerk's scope

Bug: K2

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** By reading. Members check a clerk's scope and term, but never learn that it is revoked.

**Cause.** Only the relays knew of the revocation, and one relay's word was enough for a seating or an addition.

**Fix.** [A majority of the nodes attests each list](../decisions/a-majority-attests-device-lists.md). No honest node takes an enrolment from a revoked clerk, so members need not know of it.
Such a key can still sign a revocation that a captured relay puts in a group's log, which seats nobody. That is [N61](n61-a-relay-had-an-honest-phone-evicted.md).

**Cost.** A seating waits for one Lookup.

**Tests.** `a_minority_of_the_nodes_seats_nobody_by_a_revoked_clerks_key`, and `nor_one_that_rests_on_a_clerk_whose_revocation_a_snapshot_has_undone`.
