# A replacement phone shows a group that its predecessor would have declined

Bug: N490

Found by: reading how [blocking](../decisions/relays-keep-the-block-list.md) meets the roll.

Open: If a blocked person adds a phone that you have lost, or any older device of yours within 30 days of your using a new invitation, that group shows on your new phone until you decline it.

A new phone takes over every place of its owner's, and a place does not say who made it or whether she wanted it. The member that seats the phone may be anybody.
Declining every group whose admins are blocked would also take her out of groups that she had chosen to stay in, which is the worse error. A cure needs the place to keep its adder, and the block its time.

`a_replacement_does_not_show_a_group_that_a_blocked_person_added_its_predecessor_to` is its expected failure.
