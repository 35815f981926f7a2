# A device that slept through a decline leaves a group that she was added to again

Bug: CD1, DD10

Found by: following a lead of the independent tests after `e8b29c23`.

Open: A device that slept through a decline and a new addition can leave that group, which your other devices keep; `devices share` brings it back.

**How it showed.** Ana's phone left a blocked person's group while her laptop slept. She unblocked him, and he added her again, which seated only the phone. The laptop woke and left, without his message.

**Cause.** The laptop still had the first seat, which the phone had recorded as declined. That seat also held her place open, so the decline covered the phone's record of the new request.

**Fix.** Such a request is recorded at its own seat's epoch, and a later request outdates a decline.

**Not reached.** If the laptop connects first, nothing in the list tells it of the second addition. It would have to ask the relays for her other seats before it leaves.

**Tests.** `a_device_that_slept_through_a_decline_stays_if_she_has_been_asked_again`, and `a_device_that_slept_through_a_decline_stays_although_it_is_the_first_to_wake`, which is expected to fail.
The independent test of the fixes at `e6414bd8` found that it also leaves when it connects second, if the first adder is still blocked and another stranger has added her: [`dd10_cd1_remains_for_another_adder.py`](../../audit/bugs/carrying/dd10_cd1_remains_for_another_adder.py).
