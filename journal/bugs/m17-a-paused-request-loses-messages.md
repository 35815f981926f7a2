# A paused request loses messages

Bug: M17

Found by: the independent review of `48cb672` (the promises, checked from outside). Its ledger of known faults lists all or part of it too.

**How it showed.** A dispatcher added a new worker to ten groups. The worker's device connected on days 1, 15 and 29, and the worker accepted on day 33. Two of the groups had
lost their first messages, and nothing had said that they would.

**Cause.** A device fetches only a [quota](../decisions/strangers-get-a-quota.md) for groups that its user has not accepted, so that a stranger cannot fill it. The relays keep the rest only for the retention period.

**Fix.** [The quota only delays](../decisions/a-quota-only-delays.md). A paused request's records are fetched when they are half as old as the retention period, and requests that have found no place for that long are
opened, with those whose offers were held back. Before that, once a person's requests have waited for a day, the device joins up to 64 of them, and 256 in all. A clerk's groups are [no requests](k17-a-clerks-groups-beyond-128-and-a.md) at all.

**Cost.** The quota now bounds a flood for 15 days, and not for ever. If the user ignores the warnings for that long, a stranger can send her device as much as a contact can.
The relays [keep what is younger](fc1-a-paused-request-expired-during-an-absence.md) through an absence. A Hello lists 6,144 groups, so no more than about that many are opened.

**Tests.** `a_device_that_connects_daily_loses_nothing_of_a_request_that_has_used_its_share`, `a_busy_request_that_is_never_answered_is_read_late_but_whole`, `requests_that_find_no_place_or_are_held_back_lose_nothing`,
`a_device_that_stays_connected_reads_every_membership_of_a_paused_request` and `a_flood_that_is_declined_within_two_weeks_costs_only_its_share`.
