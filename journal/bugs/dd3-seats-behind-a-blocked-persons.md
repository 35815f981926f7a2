# Seats behind a blocked person's are misjudged

Bug: DD3, DD4

Found by: the independent test of the fixes at `e6414bd8`.

**How it showed.** She was added and removed twice, once by a blocked person, and then added by a contact. `read` succeeded without the last seat's message, and `send` exited with 3 (DD3). Her laptop showed the blocked person's message (DD4).

**Cause,** by reading. Since FC3's fix a device that leaves a seat unseen has the later ones offered again, and nothing waited for that. And the phone's answer that keeps the last place covers every earlier one.

**Fix.** Catching up on a group that has ended waits for those offers, and what is queued outlasts a seat that is left unseen if another follows it.
Before a device keeps a later place, it records each earlier one that it left and that no other device has kept as `SKIPPED`, and the later answer does not cover those.

**Cost.** The list holds the latest 256 such places. A device that sleeps through more shows the oldest.

**Tests.** `a_queued_message_outlasts_a_seat_that_a_blocked_person_gave`, `keeping_a_later_place_shows_no_device_the_ones_that_a_blocked_person_gave` and [`dd3_dd4_seats_behind_a_blocked_persons.py`](../../audit/bugs/carrying/dd3_dd4_seats_behind_a_blocked_persons.py).
