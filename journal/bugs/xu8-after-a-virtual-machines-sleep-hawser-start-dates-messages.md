# After a virtual machine's sleep, `hawser start` dates messages early, so they expire early

Bug: XU8

Found by: the independent test as a member of the public at `598afa08`. What follows is of that commit.

**Harm:** wrong answer. **Takes:** plain use, in a virtual machine on a laptop.

**Steps.** Stop the process, move the wall clock on by nine hours, and let it go on. Send a message.

**Expected:** the right time, or a word. **Got:** it is dated nine hours early, and neither the relay's terminal nor `send` says anything. Sleeps add up: 285 hours after four (once). Only `admin status` warns.
A native Linux sleep is counted by `CLOCK_BOOTTIME`, and could not be imitated. Off Linux it is never counted (relay/src/runtime/kernel.rs:21, read only).

**Promise:** R169 has "the right time" for a restart. For a cluster this is a documented limit with an alert, but `start` has no alerts.

**Cause** (read): the time is confirmed only at the start (cli/src/start.rs:107), and `level = "error"` (line 21) hides the relay's warning.

**Rule:** `hawser start` goes on vouching for its own machine's clock for as long as it runs.

**Fix.** The relay of `hawser start` offers its own clock for as long as it runs, so messages have the right time. Vouching for it, as the rule above had it, would have made [XK2](xk2-hawser-start-and-resume-confirm-their-own-machines-clock.md) permanent: nothing expires by an offer. One that is declined is logged as an error, which `start` shows.

**Tests.** `it_keeps_to_its_machines_clock_unless_that_leaps_by_days`, and `audit/bugs/durability/xu8_start_dates_messages_early_after_a_sleep.py`.
