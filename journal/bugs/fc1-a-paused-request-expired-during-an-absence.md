# A paused request expired during an absence

Bug: FC1

Found by: the independent test of the fixes at `bf903d15`.

**How it showed.** A device connected on day 13, and its user accepted on day 33. It read 8 of a stranger's 10 groups, and 70 of the 100 messages in a request of 12 MB.

**Cause.** The fix for [M17](m17-a-paused-request-loses-messages.md) fetches nothing that is under 15 days old, and the relays did not know that the device had left anything.

**Fix.** The device asks the relays for a [hold](../decisions/a-quota-only-delays.md), which keeps what it has left until it has been away for 31 days. A command stays until that is logged.
After a longer absence it misses what has expired, although it had connected while that was kept.

**Cost.** While such a device is away, every shard keeps up to 47 days in place of 30, which is 57% more history by arithmetic. Any one person can cause that. It takes a new request, a log entry a day for each such device, and sequencer format 12.

**Tests.** `a_device_that_connects_every_30_days_loses_nothing_of_a_paused_request` and `a_hold_keeps_nothing_extra_once_its_device_is_back_or_has_been_away_too_long`.
