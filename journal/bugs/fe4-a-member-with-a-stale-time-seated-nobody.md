# A member whose idea of the time was behind seated no new phone

Bug: FE4

Found by: the simulator, with seed 23 and `--people` at `57e2837a`.

**How it showed.** A group's only member was handed a recovered phone every 7 s, and never added it.

**Cause.** A device learns the relays' time as it connects. If it sleeps just then, or its clock later stands still, that is behind until it connects again. We did not trace which it was. Here it was 14 days behind, so the new key package seemed not yet valid.

**Fix.** The relays take a key package only while it is valid, so its start has passed. A device already went by that for those that it claims, and now does for those in a Turn. The seed then takes the same course, and the phone is added.

**Test.** `a_member_whose_clock_has_fallen_behind_since_it_connected_seats_a_new_phone`.
