# A queued addition undid a removal

Bug: A3

Found by: the independent review of `48cb672` (races between requests).

**How it showed.** A member added somebody while offline. An admin added her too, and weeks later removed her. The member's next connection brought her
back. After a gap or a restore one request took effect twice, and an addition that raced a removal left a tablet in the group and its phone out.

**Cause.** A wish had no time. The device read past the removal, and then looked only at the roster.

**Fix.** Each wish is saved with the time at which it was made, and, with the exceptions below for removals, undoes no change that the log dates after it
([`records.rs`](../../crates/device/src/group/changes/intents/records.rs)).

- A later removal or departure bars that device from an addition, and bars the person if it was their last device and not a revocation. A signed
  Addition is taken back before the refusal is reported. Other members act on no Addition that is older than a removal from the same account.
- A later addition makes a queued removal of that person fail, and with it the messages that it held, unless [its targets could have arranged it](n27-targets-defeated-a-queued-removal.md).
- If commits that may be later than a wish have expired unread, the wish ends as already so, as unknown, or, if nothing was sent for it, as refused.
  A removal for which nothing was sent [goes on](n28-a-queued-removal-was-given-up-after-a-gap.md).
- The device's own earlier requests do not count as later changes.
- A restored device [does not repeat a removal](n39-a-restored-device-repeated-a-removal.md) that the log shows its original to have sent.

The time is an interval ([`asked.rs`](../../crates/device/src/group/changes/asked.rs)), from the device's idea of the relays' clock when it asked and when it
reads the record. In doubt the removal wins. Either refusal is reported, and asking again works.

A clock that was ahead and has been put right makes a wish seem later than it was. So an addition or a change of policy goes by the clock only if the device was connected, or connects within a minute, and
has not been restarted. Otherwise it yields to every change that the device had not read when it was asked for, and the refusal says so.

**Cost.** The saved form of a wish has changed. An addition or a change of policy that waited offline is refused if it meets an unread change that it would undo, even one that came first, or if commits have
expired unread. The user must ask again. A device whose clock is slow by some minutes may refuse a prompt addition likewise.

**Limit.** An offline device has only its own clock, and in two cases it sees exactly what it would if the order were the other one.

- It sleeps just after an addition is asked for, and its clock is set back meanwhile by about as long, so that no time seems to have passed. Only refusing every addition that meets an unread removal would close this, and
  that would refuse the first `hawser add` of anybody who had ever been removed while the device was not running. See `an_addition_undoes_no_removal_although_the_clock_shows_none_of_its_wait`.
- Its clock was behind when a removal was asked for, so the removal yields to an earlier addition, which is reported. Never yielding would fail `a_queued_removal_does_not_undo_a_later_addition`.
  See `a_removal_that_meets_an_unread_addition_ends_alike_whatever_the_clock_says`.

Both tests were expected to fail.

Since fixed: [a wish has a position in the log](../decisions/wishes-have-positions.md), and no clock is used.

**Tests.** `an_addition_that_was_queued_before_a_removal_does_not_undo_it`, `an_addition_is_not_made_a_second_time_after_a_gap`,
`an_addition_is_not_made_a_second_time_by_a_restored_device`, `a_queued_addition_of_a_device_does_not_bring_back_its_owner`,
`a_queued_removal_does_not_undo_a_later_addition` and `a_request_that_may_have_been_made_inside_a_gap_ends_as_unknown`. For wrong clocks, `an_addition_that_was_queued_by_a_clock_that_was_ahead_undoes_no_removal`,
`an_addition_that_waited_undoes_no_removal_although_the_clock_stood_still` and `an_addition_that_connects_at_once_follows_a_removal_that_had_not_been_read`.

**Changed tests.** `a_person_who_is_added_and_removed_at_once_is_either_in_or_out` demanded that the addition be done at every timing, which only
undoing the later removal could satisfy. It now demands that she ends with no device in the group, and that the addition is called done just when the
tablet was seated. The simulator's checker accepts a refusal of this kind only if the log or the device's own commands hold such a change, and the load
generator leaves it to its checker, which knows the plan.

**Random histories.** `every_outcome_agrees_with_the_log` plays histories of 40 honest requests, absences, crashes and failovers, and holds each outcome against the log,
with no exception for a lost seat. A refusal must have a cause there too. Seeds 12281 and 24743 showed a second addition being refused along with an earlier
one that had been overtaken. It now waits for that one to end (`an_addition_is_not_refused_along_with_an_earlier_one_that_was_overtaken`).

**Checked independently.** The changed race test is stricter about her devices than before, and ties the outcome to whether the tablet was seated. The simulator's checker asks a cause of each
new refusal, but it let a gap excuse a refused removal, which hid N28 and is undone. It now counts the members of a group that ends with no commit as having departed. The load generator
passes these refusals to its checker as given up, which fails any that the plan does not explain. The random histories ask a cause of each refused addition and removal, but take any refusal
of a change of policy as overtaken, and any "only admins" as true, so they do not show that those refusals are just.

The simulator's rule for a group that ends with no commit was checked independently, by reading. It excuses only the refusal of an addition whose owner was a member in the last epoch, and only
if a member saw the group end there. Such a departure does bar the addition, so the rule is sound. Like the rule for commits, it does not ask that the departure came before the refusal.

**The random histories accept one more refusal.** With the rule for wishes that have waited, 16 of 10,000 histories failed, as an addition or a promotion was refused over a removal that came before it and that its device had not read. That is the cost stated above, and
no device can both make those and refuse the same request from a wrong clock. The check now accepts such a refusal if the device has restarted or the request took over a minute. It still demands the unread change in the log.

That change was checked independently. The rule matches the stated cost, leaves removals as they were, and still demands an opposite change that the device had not read. It was too lenient in one respect: any later restart
counted, even one long after the request had ended. A restart now counts only up to the step in which it ended.

**Tried with failovers that lose entries.** In 1,200 random histories the leader also stalled, and was replaced with entries uncommitted. No request was lost or repeated. One addition was refused although the leave that it yielded to was 11 s older.
Its phone had begun it on a link that had silently died, and a request that has begun takes every record that it then reads as later. That errs on the safe side, and the reason given is true.
