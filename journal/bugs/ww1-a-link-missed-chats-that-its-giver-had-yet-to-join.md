# A link left out the chats that the old device had yet to join

Bug: WW1

Found by: the independent test of the clients after `598afa08`.

**How it showed.** Ana taps "Link a device", and her phone loses its signal. Ben adds her to a group and writes there. She enrols the tablet, and the phone comes back. The tablet is seated in that group, and never gets the message. Nothing says so.

**Cause.** An order was placed for the groups that the giver had at that moment, which was before it had fetched its Welcomes.

**Fix.** A standing order takes in each group to which the giver is added, and passes on what is from before the sibling's seat there. If the sibling has no seat, that is so only if it is to get one, or enrolled after the giver was added. Without that condition, a device that had left a group was sent its later messages.

**Test.** `an_order_covers_a_group_that_its_giver_enters_only_afterwards`, and `audit/bugs/clients/ww1_a_link_misses_chats_that_its_giver_has_yet_to_join.py`.
