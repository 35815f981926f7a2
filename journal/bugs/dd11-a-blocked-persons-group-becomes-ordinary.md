# A blocked person's group becomes an ordinary one

Bug: DD11

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** Her laptop blocked Sam before it had heard of her phone's block. He added her again, and the phone connected first. The laptop listed his group as an ordinary one.

**Cause.** The phone held her place while the laptop was added again, and then left. So the laptop was alone in a place that was older than its seat, and the relays offered that as a replacement's, which takes a group over.

**Fix.** A device that has had a seat in the same place is no replacement.

**Tests.** `a_blocked_person_gains_nothing_by_trying_again`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
