# A sender asks the nodes about its group's members once a day

**The problem.** A device [is attested](a-majority-attests-device-lists.md) when it is added. If it was revoked later, a captured relay could leave the departure out of the log that it showed, and its devices wrote to the thief for good ([A25](../bugs/a25-a-captured-relay-can-revive-a-revoked-phone.md)).

**The design.** A device that has something to write, and has not asked for a day by its own clock [or the relays'](../bugs/te1-a-clock-that-boots-into-one-date.md), sends the members' ids in Lookups of 512. A majority of the nodes signs which of them are revoked.
It encrypts nothing until all are answered and those members are gone. It fetches their owners' lists too, which gives it the evidence to tell the group. Its progress is saved.

| Other option, not built | Why not |
|---|---|
| Look up every member's list, as a newcomer may | That took 27 s in a group of 4,000 ([HC7](../bugs/hc7-a-newcomers-check-restarts-each-time.md)) |
| Nodes sign the group's head | A thief can commit in the relay's fork, so it would have to be a hash of the history. In a busy group, nodes would seldom sign the same one |
| Ask in the background, and send meanwhile | The first message after every absence would reach the thief |
| Ask for every message | Every node would sign 150,000 times a second |

**What it costs.** A sender's first message of the day in each group waits for one Lookup for every 512 members, each of about 10 kB ([since made cheaper](members-are-checked-by-range.md)). So it also needs every shard to have a leader, and relays of this release.
A device that [wants more signatures than there are nodes](the-nodes-count-themselves.md) stops sending after a day.

**What it leaves.** The relay can hide a revocation until the sender's next check, a day at most. A device's first day in a group, or on this release, has no check.
