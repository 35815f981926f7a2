# A device that slept through a decline leaves a group that she was added to again

Bug: CD1, DD10

Found by: following a lead of the independent tests after `e8b29c23`.

**How it showed.** Ana's phone left a blocked person's group while her laptop slept. She unblocked him, and he added her again, which seated only the phone. The laptop woke and left, without his message.

It did the same if he was still blocked and another stranger had added her, whichever device connected first (DD10).

**Cause.** The laptop judged its seat by who had given it. But that seat had kept the second addition from reaching it, and nothing in the list need tell it of that.

**Fix.** A seat is judged by her latest addition. A device that has a sibling leaves on the list's word only when the group's leader has just answered whether one was added again during this seat, and by whom.
If the relays no longer know by whom, as she has since been removed, it shows that seat and keeps its messages, even if it was the blocked person.

We then played the orders of six steps among three people's additions, a removal and either device's connecting. That found more cases of one seat being taken for another, and now finds none:

- A new seat that followed a request was taken for the same person's without its Entry, and left.
- Leaving a blocked person's seat erased what had been read in an earlier one.
- The decline of a later seat covered a contact's earlier one.
- A device that had left a place, and was added to it again, went by who had begun the place.

**Cost.** A round trip before each such leave. The device that stays also shows what was written before the second addition.
An addition that is committed in the moment between the answer and the leave still misses the device, and `devices share` brings it back.

**Tests.** `a_laptop_that_slept_gets_a_contacts_addition_whatever_became_of_the_phone` and `a_blocked_persons_addition_disturbs_no_other_seat`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
