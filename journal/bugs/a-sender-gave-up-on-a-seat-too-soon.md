# A sender gave up on a seat too soon, and its message passed the newcomer by

Found by: [an independent trial of seating](../runs/trying-to-break-seating.md), before any release had it.

[The gate](../decisions/seating-comes-before-sending.md) lets a message pass a device that its sender has twice failed to seat. Four things passed for such failures. Each time the message was confirmed, and the newcomer never got it.

| How it showed | Cause | Fix |
|---|---|---|
| Amid a stream of removals, 3 of 108 newcomers missed the next message | No removal waits for a newcomer's list to be attested. The sender's commit of it was counted against the devices of the turn that it had overtaken | Only a commit that adds somebody and removes nobody counts, and a new turn forgets the last one's devices |
| A sender's clock was 60 days ahead | It took the invitation for stale, as it must, and gave the turn back | With messages queued it lets the turn lapse, so they wait for another member or a right clock. That needs an error of over a day, so no member can bring it about |
| The clock was wrong for one `status`, and right for the `send` | The leader remembered the failures for as long as it led | They excuse only messages of the same connection, and only if messages were waiting then |
| By reading: a message failed as its sender lost the right to post, and a much later one took its number | An offer covers numbers | It covers none once its maker may not post |

**Left.** A majority of nodes that has yet to apply an enrolment could attest a list without the device. That verdict is kept for 5 s, which outlasts two turns. It was not reproduced.

**Tests.** Four in `roll/seating_first.rs`, and `removals` and `clocks` in `audit/promises/seating.py`.
