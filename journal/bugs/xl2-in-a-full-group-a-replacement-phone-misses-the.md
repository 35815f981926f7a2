# In a full group, a replacement phone misses the first message

Bug: XL2

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

**How it showed.** In a full group, a replacement phone misses the first message.

`xl2_a_new_phone_misses_messages_in_a_full_group.py`. **Loss. Plain use.**

- **Steps.** A group has 32,768 devices. Bram enrols a new phone with his recovery code, which revokes the old one. Then Ada sends two messages.
- **Expected.** The new phone gets both. The swap needs no extra seat.
- **Got.** The first is confirmed in the epoch that removes the old phone, and the new phone is seated one epoch later. It has only the second, and shows no gap.
- **Runs.** 6 of 6 swaps in two clusters, and once before that. With one free seat: 0 of 6.
- **Promise.** Q189; "Groups follow the person".
- **Cause (read).** `can_seat_any` looks at the room before the pending removal (`sequencer/src/scheduler/seatings.rs:147`). It finds none, so the sender's offer is released.
  A released offer lets its messages in at any later epoch (`scheduler/seat_offers.rs:175`), although the removal has by then made room.
- **Rule.** Release no offer for want of room while a removal is waiting. Count room as it will be after the departures.

**Fix.** No offer is released for want of room while a removal is waiting. The next epoch decides again.

**Test.** `a_full_group_keeps_a_seat_for_each_place_and_a_message_waits_for_the_room_that_a_removal_makes`, and `audit/bugs/signal/xl2_a_new_phone_misses_messages_in_a_full_group.py`.
