# Leaps of the relays' clocks of under two hours add up, and expire messages early

Bug: XK1, KA7

Found by: the independent test of keys and clocks at `598afa08`. What follows is of that commit.

**As XK1.**

`xk1_small_leaps_of_the_clocks_expire_messages.py`. **Loss. Rare fault: a time server that runs away.** This is the first half of KA7.

- **Steps.** Ana writes to Ben. All the relays' clocks then step 89 minutes ahead, 500 times in 200 s. They are put right, and Ben reads.
- **Expected.** As for one leap of the same 31 days: `status` warns, and nothing expires.
- **Got.** No warning. Ben has a gap in place of a message that is four minutes old.
- **Runs.** 3 of 3. The control held 3 of 3.
- **Promise.** P9, P11, and the same line of docs/reliability.md. Only the journal says that small leaps add up.
- **Cause (read).** Each time that is followed becomes the new baseline (`crates/relay/src/trusted_time.rs:34,45`).
- **Rule.** Bound the sum of all leaps against the monotonic clock, such as to two hours in any day.

**As KA7.**

- **What.** Leaps of the clocks of under two hours add up, and expire history early. `hawser start` and `resume` confirm any leap, by their own machine's clock
- **Harm.** Loss
- **Recorded in.** `decisions/a-leap-waits-for-the-operator.md:36-37`, `bugs/cs1-…:13`
- **Evidence.** Read: `crates/relay/src/trusted_time.rs:12,34`

**Fix.** Leaps count together against the monotonic clock, in a token bucket of two hours that regains a thousandth of the time that passes. What another leader has followed counts too. See [the decision](../decisions/a-leap-waits-for-the-operator.md). KA7's other half is [XK2](xk2-hawser-start-and-resume-confirm-their-own-machines-clock.md).

**Restarts.** A relay that restarts has a full bucket again, as its monotonic clock begins anew. So until an operator has confirmed the time to that process, each leap that it follows, and the gap between its logs and the clocks at its start, is logged as skipped, and ages no history. An idle cluster thus keeps history up to two hours longer for each restart.

**What no fix can end.** Clocks that gain under a thousandth look like time passing: 43 minutes in 30 days.

**Tests.** `small_leaps_count_together` on real relays, `small_leaps_count_together_until_a_person_confirms_the_time`, `the_leaps_that_each_restart_allows_are_all_reported_as_unmeasured`, and `audit/bugs/membership/xk1_small_leaps_of_the_clocks_expire_messages.py`.
