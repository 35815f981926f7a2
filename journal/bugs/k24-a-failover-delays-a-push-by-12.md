# A failover delays a push by 12 s

Bug: K24

Found by: the review of the project's own records at `414cbc76`.

Open: A failover can delay a push by 12 s.

**Cause.** A push was given up after a day of failures or at one refusal, and was then logged as sent. The delay is a new leader's wait for devices that were awake to report to it.

**Tried.** [A push stays due](../decisions/a-push-stays-due.md) until its service takes it. The delay has had no work: it is within what the guide states.

**Test.** `a_push_stays_due_until_its_service_takes_it`. `a_message_after_a_failover_is_pushed_within_twelve_seconds` pins the delay.
