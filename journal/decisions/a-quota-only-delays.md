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

**When.** At half the retention period. Later gives the user longer to decline, and earlier has the relays keep less. Fetching goes a day further than it must, so a busy request is followed once a day.

**Requests that were never opened.** The relay dates each offer by its group's checkpoints, and makes each stranger's 16 oldest. The device opens those that are overdue, one tree at a time, and asks for more.
At first one saved time stood for them all, so an absence opened even the newest ([FC5](../bugs/fc5-an-absence-lifted-the-quota.md)).

**An absence after a pause.** A device may leave a record that is 15 days old, and then stay away for 30 ([FC1](../bugs/fc1-a-paused-request-expired-during-an-absence.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Fetch everything at each connection | There would be no quota. |
| Fetch at 12 hours, and keep records for 12 hours more | A flood would arrive before its victim could decline it. |
| Always keep records for 45 days | A federation with no such device would pay too. |
| Hold single groups | The device does not know the offers that were held back, and a segment expires whole. |
| **The device holds all history** | Chosen. |

A device with a paused request logs a hold once a day. For 31 days that keeps the records from 16 days before it, so it keeps nothing extra until the device has been away for 14.
A large federation will nearly always have such a device, and so keep 47 days.
