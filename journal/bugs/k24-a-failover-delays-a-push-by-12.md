# A failover delays a push by 12 s

Bug: K24

Found by: the review of the project's own records at `414cbc76`.

**Cause.** A push was given up after a day of failures or at one refusal, and was then logged as sent. The delay is a new leader's wait for devices that were awake to report to it.

**Fix.** [A push stays due](../decisions/a-push-stays-due.md) until its service takes it. Devices now report within 2 s of a change of leader, where they took 10 s, so a failover adds at most that to the usual 2 s for a report to travel.

**Cost.** A new leader gets those reports five times as fast. One that is late, as a released app's may be, brings a needless push.

**Tests.** `a_push_stays_due_until_its_service_takes_it`, `a_message_after_a_failover_is_pushed_within_four_seconds` and `a_message_before_a_failover_is_pushed_within_four_seconds_of_that`.
