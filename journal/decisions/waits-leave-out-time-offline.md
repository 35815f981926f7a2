# Waits leave out only time in which nobody could have acted

**The problem.** `harbor-day` reported a catch-up of 72 s even at 100 sends a second, and `decay` a leave of 131 s. Neither was the relays' doing.
The first device had gone offline again before it had connected. The second was in a group of five, with nobody else online to commit its leave.
Such figures hide the waits that a slow relay causes.

**The options.**

| Option | Why, or why not |
|---|---|
| Drop the sample if the device goes offline first | The slower the relay, the more of its worst samples would go. |
| Count only time in which a device shows signs of life | A device that a full relay shuts out shows none. |
| Subtract what the *plan* has offline, and report that apart | Chosen. The plan is fixed before the run, so no relay can earn an excuse. |

**Leaves.** The first design left out all time before the commit in which no other member was online. But one part of a run may never see that commit.
It would then excuse a relay that had the commit and did not tell the leaver. So once another member has been online at all, the leaver's own time online counts.
A visit that is too short to commit in therefore still starts the clock. That errs high.

**Not left out.** Under `--shift` the plan has a device online in the drain while it waits for its turn. That counts, since turns are slow when the relays are.

The two long runs were not repeated. `a_catch_up_is_charged_for_all_its_time_online_and_for_none_offline` and
`a_leave_is_charged_only_from_when_another_member_could_have_committed_it` check both rules against a count of every millisecond.
