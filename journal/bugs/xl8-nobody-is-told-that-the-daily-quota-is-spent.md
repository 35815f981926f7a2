# Nobody is told that the daily quota is spent

Bug: XL8

Found by: the independent test of limits at `598afa08`.

`xl8_nobody_is_told_that_the_daily_quota_is_spent.py`. **Minor. Plain use.** It sets `person_mib_per_day = 2`.

- **Steps.** Ada sends 3 MB of messages.
- **Expected.** A stated reason, as for files ("you have sent too many files today").
- **Got.** `send`, `rotate`, `create` and `add` each wait 30 s and exit with 4: "the relays have not confirmed this yet". `status` has `waits: []`. Removals still work.
  The same silence followed a 120 kB message in a group of 32,768, after which her next message waited about 120 s.
- **Runs.** 3 of 3.
- **Promise.** P14; docs/cli.md: `wait` is null only "when only the relay's answer is awaited". Here the relay has answered.
- **Cause (read).** The device knows that the wait is long (`device/src/base/retry_timer.rs`, `is_long`), but `Wait` has no such reason.
- **Rule.** Every refusal that sets a timer also sets a `wait`, with its end.

**Fix.** Such a message waits as `quota`, and any command that gives up behind the quota says so. When it ends is not shown.

**Test.** `a_message_says_that_it_waits_for_the_quota`, and `audit/bugs/signal/xl8_nobody_is_told_that_the_daily_quota_is_spent.py`.
