# Catching up ended after sixteen groups

Bug: F19

Found by: the independent test of the design review's leads at `414cbc76`.

A roster put a foreman in 40 groups. `groups` listed 16 and exited with 0. A device that ran `status` on day 29 and returned on day 32 had lost every message of the other 24.

**Cause.** A relay offers 16 seats of each stranger at a time, and took the clerk who had invited the device for a stranger. The device asked for the rest a second later, but called itself settled meanwhile.

**Fix.** A device that has joined a group, and has been told that there are more, is not settled until it has asked again and the answer has ended. The relay gives a device's inviter a contact's share, as the device does.
Declining a seat does not make the device wait. If it did, a blocked person could hold up `status` for a second with every 16 groups.

**Cost.** Catching up takes a second more for each further share of offers.

**Tests.** `a_device_is_settled_only_once_it_has_taken_the_seats_that_were_held_back` and `a_relay_gives_a_devices_inviter_a_contacts_share_of_the_offers`.
