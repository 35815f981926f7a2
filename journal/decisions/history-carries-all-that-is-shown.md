# History carries all that is shown, and a device takes all that it lacks

**The problem.** [The first design](earlier-history.md) gave and took history only in open groups, only from before a device's first seat, and only on a device that was not its account's first. Each condition lost messages in plain use, mostly in silence (XF1, XF2, KA1, XD11, XU3, RP2, KA13).
Now a parcel ignores the group's state. The taker asks only whether its store has that record, and counts by group and reason whatever it refuses.

None of the options that were passed over was built.

## A conversation with no seat

| Option | Verdict |
|---|---|
| A stub group in the device | It would mislead the choice of a direct conversation's generation, and consent. |
| Keep the parcel until a seat comes | None comes in a group of one, or one that has ended. |
| **A title beside the store, which the apps list** | Chosen. It accepts no request and takes no message, and becomes an ordinary group if a seat comes. |

We meant to send the title as a note in the own channel. But every device of the account reads those, and only parcels are sealed to one. So it is in the parcel, whose version is then 2.
A parcel for a sibling that has a seat needs none, and keeps version 1. Release `598afa08` fetches only those. Backups have version 2, which it refuses as later.

At first this let a backup from before a decline or a block bring that request or conversation to a new phone. We had thought that only the declining device knew of it, but her signed answers say so too. See [ZD9](../bugs/zd9-a-later-phone-gets-back-what-was-declined-or-blocked.md).

## Which devices have room

| Option | Verdict |
|---|---|
| Decide by the place in the account's list | The list may come in the same batch as the first entry. A first phone still could not fill a gap, or take back what its limit took. |
| Move an old store's positions | They are sealed into its entries, and scripts hold them as bookmarks. |
| Let an old store jump above the floor | Its unread messages would count as read, and readers would skip them. |
| **Every new device has room** | Chosen. Positions begin at 2^48 on all of them, which only one test had assumed otherwise. |

A group's range of positions was noted when the device entered it. A group with no seat has no such moment, and a range that was noted after its entries were stored could be given out twice. So the store's own positions now say which are taken.

## Holes

Messages from a time when the device was out go below the floor, so they are listed before what it read earlier. Their edits and reactions go there too, unless the message is one that the device read itself. Those are appended, since a store folds a message's entries in order of position.
The giver no longer guesses what the taker has, so sharing again sends all of the history again.

Whatever an import adds is passed on to each standing order but its sender's. An order holds ranges of positions for that, and single records for amendments.

## Size

A backup is written a parcel at a time, and read twice, so that a bad file still changes nothing. Looking up each record by itself cost a pass over all of a group's summaries, so a parcel's are now looked up together.

Linking 100,000 messages, with lengths from a Pareto distribution, took 3.4, 3.6 and 3.8 s until the relays had all, and 3.7, 2.8 and 4.5 s more on the new device. Each side took 1.2 to 1.6 s of processor time. That was with three relays on loopback, a debug build, and 32 cores at a load of 200 to 300.

## In the simulator

In the scene `earlier_history::rules`, linked phones leave groups, share again, restore old backups and run into a storage limit, while relays and phones fail. It checks this rule after each restore and after a last share, and [the rule of deletions](every-deletion-is-kept.md) before that share.
The same scenes run on the command line's store and on the browser's.
