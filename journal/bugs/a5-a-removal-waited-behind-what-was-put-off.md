# A removal waited behind what the relays put off

Bug: A5

Found by: the independent review of `48cb672` (stored history; the promises, checked from outside). Its ledger of known faults lists all or part of it too. An [earlier check of the promises](../runs/checking-the-promises-again.md) had seen one case.

**How it showed.** On full disks, `hawser remove` stayed queued for as long as they were full if the same device had asked for any addition or change of
policy before. A suspended person's `leave` waited behind a `rotate`.

**Cause.** Everything waited behind a change of policy, and any two wishes that named people were taken to overlap.

**Fix.** A removal begins at once, whatever is queued. It calls off the device's earlier additions of the same people and devices. If one of those may
still land, the removal stays open until it has been taken back, and takes out whoever it brought in. A wish whose commit was refused, and which is
therefore tried alone, does not go ahead of a removal. A device that has lost its keys signs its removals at once, and does not wait to rejoin.
A leave does not wait for a rotation.

A leave still waits for the device's earlier messages, additions and changes of policy, as those would be lost with the seat: "promote her, then leave" must
not become "leave". `hawser decline` leaves at once and gives them up.

**Cost.** "Add her, write to her, remove her", queued together, no longer adds her at all. The addition is reported as refused.

**Tests.** `a_removal_on_full_disks_does_not_wait_for_the_addition_of_somebody_else`, `a_removal_waits_for_nothing_that_the_relay_puts_off`,
`a_removal_does_not_wait_for_its_asker_to_rejoin`, `a_leave_does_not_wait_for_a_rotation` and `a_removal_calls_off_an_earlier_addition_however_far_that_has_come`.

**Changed tests.** `intents_about_one_device_take_effect_in_order` expected "remove, add, remove" to take three epochs, with the last removal waiting for the
addition. It now expects that order of "remove, add", and that a further removal calls the addition off.
Checked independently: it still demands an exact order of epochs, and an exact outcome for each of the five wishes.

`add_then_remove` in `audit/reproductions/races.py` now allows that the person never hears of the group. Checked independently: it still demands that she reads nothing.

**The leave.** `on_full_disks_a_leave_keeps_earlier_messages_and_declining_gives_them_up` shows both choices. A leave that went ahead would lose messages that were promised by exit code 4.
