# A paused request loses messages

Bug: M17

Found by: the independent review of `48cb672` (the promises, checked from outside). Its ledger of known faults lists all or part of it too.

Open: If a stranger sends more than 8 MiB in groups that you have not accepted, or adds you to more than 64, the rest waits until you accept, and what the relays expire before then (after 30 days) is lost even if your device connects every day; the apps warn of this.

**How it showed.** A dispatcher added a new worker to ten groups. The worker's device connected on days 1, 15 and 29, and the worker accepted on day 33. Two of the groups had
lost their first messages, and nothing had said that they would.

**Cause.** A device fetches only a [quota](../decisions/strangers-get-a-quota.md) for groups that its user has not accepted, so that a stranger cannot fill it. The relays keep the rest only for the retention period.

**Why it stays open.** The device cannot tell an honest stranger from a hostile one. Strangers can send without end, and the user need never answer. To lose nothing, either the device or the relays must
keep all of it for ever, and neither has unbounded storage. A larger quota or a longer retention only moves the limit.

**What changed.** The user is warned from the moment that a request is paused, which for a device that connects daily is almost the whole retention period before anything is lost. Every command says so on standard
error, and the web app says so in the request's banner.

**Cost.** A stranger can put one line after every command, until the user declines.

**Tests.** `every_command_warns_that_a_paused_request_will_lose_messages`. `a_device_that_connects_daily_loses_nothing_of_a_paused_request` now passes. The loss that is left is shown by
`a_device_that_connects_daily_loses_nothing_of_a_request_that_has_used_its_share`, which is expected to fail.

At first the web app warned only someone who opened the request. The list of groups now does too, as "the list of groups warns of a request that has paused" shows in `web/tests/answers.spec.ts`.

**Tried.** In plain use it is the number of groups that pauses a request, and not their bytes, which are what a phone really pays. So once a person's requests have waited for a thirtieth of the retention period,
the device joins up to 64 of them, and 256 in all, within the same bytes. A flood still gets only eight at first, and a day in which to be blocked. The dispatcher's case now loses nothing.
A device that first hears of a request on the last day before its messages expire still can. A clerk's groups are [no requests](k17-a-clerks-groups-beyond-128-and-a.md) at all.
