# A replacement phone shows a group that its predecessor would have declined

Bug: N490

Found by: reading how [blocking](../decisions/relays-keep-the-block-list.md) meets the roll.

**How it showed.** A blocked person added a phone that was lost. Its replacement showed the group.

**Cause.** A new phone takes over every place of its owner's, and a place did not say who made it or whether she wanted it. The member that seats the phone may be anybody.
The same cause brought back a request that she had declined on her tablet, since the lost phone still held her place.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Decline every group whose adder or admins are blocked | It takes her out of groups that she chose to stay in, which is the worse error. |
| Each place keeps its adder and time, and each block its time | Our first guess. A time in each of 5.9 million seats, which every message reads, and a comparison of a phone's clock with a log's. |
| A block lists the groups that she was in | The device that blocks may not be in all of them yet. |
| **The leader marks a place that begins under a block** | |

**Fix.** Each block has a random id. A leader that takes an addition by someone whom the newcomer has blocked logs her place with that id. A replacement's Seat then names the blocked person, for as long as that
very block stands, so unblocking him, joining his group and blocking him again loses nothing. It costs 8 bytes in each stored place, and no other place is stored for it.

A replacement also declines a group that the block list names as declined. That is safe only if the list is true, so a device now takes a group off it when she accepts it, writes there, or is added by a contact.
Blocking someone lists his open requests as declined.

**Left.** A request that nobody answered still comes back as an ordinary group. So does one that an accomplice made for a blocked admin: relays do not know whether he was her contact.

**Tests.** The five named `…replacement…` in `strangers::blocking`.
