# A report names who is behind

**Problem.** The peak ended with 134 deliveries owed and five devices unsettled. [The books](parts-keep-books.md) are sums, so nothing said whether those were the same five, or why.

**Choice.** As a run ends, each phone gives its cursors, what it waits for, and the last steps of its connection. A device is named if another member of a group has read further, or if it has been unsettled for 5 s.
One that the plan seats and that has not entered is named only if the group is short of members. The five slowest deliveries are named too, with when each was sent, first seen and read. That [traced a wait of 151 s](../bugs/sl1-the-checker-misjudged-absences.md) at once.

| Where a part keeps this | |
|---|---|
| In its summary | About 2 MB a part at the peak, by arithmetic. Summaries must stay small enough to gather from a hundred machines. |
| Only what it can tell alone | It misses a device that thinks itself settled, and is its group's only member in that part. |
| **Both: that much in the summary, and all in a file beside it** | Chosen. The file is needed only after a run that owes something. |

None of it bears on the verdict.
