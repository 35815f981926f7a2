# A queued removal was given up because commits had expired

Bug: N28

Found by: not recorded.

**How it showed.** `hawser remove` exited with 4, and the device next connected 35 days later. A key change had expired unread meanwhile, so the removal was refused,
and the person stayed. `audit/promises/absences.py all_away` showed it.

**Cause.** The rule of [A3](a3-a-queued-addition-undid-a-removal.md) gave up every wish that expired commits might have overtaken. That let a removal lose where the order
cannot be told, and any member can cause it by replacing a key.

**Fix.** A removal that this copy of the device never began goes on after the gap, also after a reboot. One that it had sent still ends as unknown, and fails the messages that it held:
it was very likely carried out, and a request is made at most once.

**Cost.** Somebody who was removed and added again inside the gap is removed once more.

**Tests.** `a_removal_that_was_never_sent_outlasts_commits_that_have_expired`. The simulator's checker no longer takes a gap as an excuse for refusing a removal.
