# A replacement phone shows a group that its predecessor would have declined

Bug: N490

Found by: reading how [blocking](../decisions/relays-keep-the-block-list.md) meets the roll.

Open: If a blocked person adds a phone that you have lost to a group that somebody else runs, that group shows on your new phone until you leave it.

**How it showed.** A blocked person added a phone that was lost. Its replacement took that place over, and showed the group.

**Cause.** A place does not say who made it or whether she wanted it, and the member that seats the phone may be anybody. Declining every group whose admins are blocked would also have taken her out of groups that she had chosen to stay in.

**Tried.** Her devices now record what they [keep](../decisions/answers-belong-to-the-person.md). A new phone hides a place that none of them kept if all its admins are blocked, or if it has none and a blocked person seated the phone.
It does not leave, as that is no proof. A place that a blocked person gave in somebody else's group still looks like anybody's, and shows. A cure needs the place to keep its adder.

**Test.** `a_replacement_does_not_show_a_group_that_a_blocked_person_added_its_predecessor_to`. What is left is `a_replacement_does_not_show_a_place_that_a_blocked_person_gave_in_anothers_group`, which is expected to fail.
