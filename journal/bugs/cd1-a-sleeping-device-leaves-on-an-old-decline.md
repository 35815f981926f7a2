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

**Tests.** `a_device_that_slept_through_a_decline_stays_if_she_has_been_asked_again`, `a_device_that_slept_through_a_decline_stays_although_it_is_the_first_to_wake`,
`a_seat_that_a_blocked_person_gave_is_kept_if_another_has_added_her_since`, `a_request_that_was_declined_elsewhere_is_kept_if_a_contact_has_added_her_since`, `a_blocked_persons_addition_erases_no_earlier_request_of_anothers`,
`what_a_contact_writes_on_adding_her_reaches_both_devices_whoever_else_adds_her` and [`dd10_cd1_remains_for_another_adder.py`](../../audit/bugs/carrying/dd10_cd1_remains_for_another_adder.py).
