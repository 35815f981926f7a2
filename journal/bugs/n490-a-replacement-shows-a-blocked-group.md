# A replacement phone shows a group that its predecessor would have declined

Bug: N490

Found by: reading how [blocking](../decisions/relays-keep-the-block-list.md) meets the roll.

**How it showed.** A blocked person added a phone that was lost. Its replacement took that place over, and showed the group.

**Cause.** A place does not say who made it or whether she wanted it, and the member that seats the phone may be anybody. Declining every group whose admins are blocked would also have taken her out of groups that she had chosen to stay in.

**Fix.** Her devices record what they [keep](../decisions/answers-belong-to-the-person.md), and the relays remember who began a place and name him in a replacement's Seat.
A new phone hides a place that none of her devices kept, if another of them had blocked that person or all the group's admins. It does not leave, as that is only the relay's word. No push is sent for the place.

**Limits.** A released program recorded nothing as kept, so its blocks cannot tell such a place from one that she chose to stay in, and the place shows. So does one whose devices had already changed before the upgrade.

**Since.** What this fix hid is now [either left or shown](fc3-an-old-decline-kept-her-in-a-group-unseen.md).

**Tests.** `an_earlier_releases_block_holds_on_every_later_phone` and
`a_place_is_judged_by_who_began_it_through_a_vacancy_and_two_replacements`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
