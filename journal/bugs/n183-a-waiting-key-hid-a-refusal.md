# A new key that was waiting hid the refusal of a suspended person's removal

Bug: N183

Found by: an independent tester of the fix of N167.

**How it showed.** On real relays, a suspended admin queued a new key, and then a removal. The removal was never refused, so it held up her later messages and her leave. That breaks promise D46. [N167's fix](n167-a-suspended-person-removed-everybody.md) caused it.

**Cause.** One Ask carried both. Its answer was the refusal that only puts off the new key, and a device ends a removal only on one that is final.

**Fix.** If a Removal in an Ask is invalid, that is the answer.

**Cost.** None.

**Test.** `a_suspended_persons_removal_is_refused_although_a_new_key_is_waiting` fails without the fix.

**Attacked independently** on real relays. Nothing was found.
