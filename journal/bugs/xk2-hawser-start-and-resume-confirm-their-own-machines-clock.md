# `hawser start` and `resume` confirm their own machine's clock, and a wrong one expires unread messages

Bug: XK2

Found by: the independent test of keys and clocks at `598afa08`. What follows is of that commit.

`xk2_start_and_resume_confirm_a_wrong_clock.py`. **Loss. Rare fault: one wrong clock.** This is the second half of the ledger's KA7.

- **Steps.** Ana writes to Ben, and a day passes. The machine starts once with its clock 40 days ahead, and `hawser start` runs for 40 s. The clock is put right, and Ben reads.
- **Expected.** Nothing expires. That is so if the same clock goes wrong a moment after the start.
- **Got.** Ben has a gap, and 2 of 17 messages. `start` said nothing about the time. Only what was written in the two hours before is spared.
- `admin resume` after a power cut does the same, if the relays and the operator's machine share a wrong time server. Ben then has 3 of 18.
  With the lifetime of lists that is the default off loopback, it first asks for `--last-ran` and prints the time that it will take. Ben then lost as much (one run). On loopback it asks nothing.
- **Runs.** 3 of 3 for each. Both controls held 3 of 3.
- **Promise.** P9, P11. docs/reliability.md: "Nodes go by a majority, and follow no leap, so nothing expires early". docs/operations.md says that both commands confirm the time, and not that this can erase messages.
- **Cause (read).** `crates/cli/src/admin.rs:276` and `crates/cli/src/admin/resume.rs:86` send the machine's own time as the operator's word. In `start` that is the very clock which is in doubt.
- **Rule.** A command confirms no leap that would expire anything unless a person has seen the date and agreed. Or let a confirmed leap expire nothing for a day.

**Fix.** Only `confirm-time` is the operator's word. `start` and `resume` *offer* their clock. A node dates messages by that, but logs the span that it skipped, and history does not age in such a span. An offer that would take over half of what is left of any device's term is declined. See [the decision](../decisions/a-leap-waits-for-the-operator.md).

**Cost.** A new kind of entry in the sequencer's format 16. History is kept longer by each such stop. Where terms end every day, `resume` after a long stop now warns, and needs `confirm-time`.

**Tests.** `resuming_under_a_wrong_clock_expires_nothing`, `time_for_which_only_a_clock_vouches_ages_no_message`, and `audit/bugs/membership/xk2_start_and_resume_confirm_a_wrong_clock.py`.
That script let its first day pass in small leaps, which XK1's fix no longer follows, so it now confirms each.
