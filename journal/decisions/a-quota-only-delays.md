# A stranger's quota only delays

**The problem.** A paused request's messages expired on the relays while its device connected daily ([M17](../bugs/m17-a-paused-request-loses-messages.md)). The device is a member, so they are owed to it.
If strangers write for ever and the user never answers, then something must give: the messages, the device's room, the group's progress, or the seat.

Only the last option was built.

| Option | Why not |
|---|---|
| The relay holds a group's messages while a member is over its quota | Any member, or a lost phone, could stop a group. |
| A stranger's addition gets a place, and a seat only on acceptance | An offline device would no longer read from its addition on, so the dispatcher's first message would reach nobody. The adder cannot tell who is a stranger, either. |
| The device gives up its seat when its quota is spent | It must still fetch all that was acknowledged until then, and a stranger can make new groups, so this bounds nothing by itself. An honest group's later messages would never reach her. Keeping the place changes the rules for commits, on which released devices would disagree. |
| **Fetch each record before it expires** | Chosen. It costs room, and only after 15 days of warnings. |

**When.** At half the retention period. Later gives the user longer to decline, and earlier lets a device stay away for longer. Fetching goes a day further than it must, so a busy request is followed once a day.

**Requests that were never opened.** An offer has no date, and the relay holds back all but 16 of one stranger's. So the device saves one time, at which it last had no unopened request, and counts an absence before it heard of the first.
When that is overdue it opens them all, one tree at a time, and each then goes by its own records' times. The time is cleared only by an answer that lists every offer. No more requests are followed at once than before.
