# Each group has a circuit breaker on the device

## The problem

A record too large for a frame ended its reader's connection. The device dialled again, asked for the same record, and so lost all its
groups: one relay sent two victims 189 GB in 200 s. The gate now refuses such records, but a device should not depend on that. Milder
trouble had the same shape. An invalid commit was fetched again four times and then cost the connection, about every 18 s for ever, and so did one
ignored request. Endless refusals were never shown at all.

## The choice

| What goes wrong | What the device does |
|---|---|
| A notice that names its group cannot be decoded or applied, or a Follow is refused for good | Keeps the connection, sends Unfollow, and retries after 1, 2, 4, 30 s and so on up to an hour. From the third failure it tells the user, and tries another relay. |
| A frame cannot be received, or names no group | Follows the groups that were behind one at a time. The one that is alone when it happens again is set aside likewise. |
| Requests are refused for about a minute, or ignored | Tells the user, and goes on following: the record that ends a halt comes by the log. |

Trying another relay now keeps the old link until the new one answers, and the whole device does so at most every 5 s, doubling to ten minutes.
The failures are saved, because the command line is a new process for each command.

## Options for an oversized frame

*Only the last was built.*

- **Raise the transport's limit, and skip the frame.** That moves the limit, and the WebSocket library cannot skip.
- **Suspect groups whenever a connection ends while they are behind.** It needs nothing from the driver, but a phone on a bad link would set innocent groups aside.
- **Bisect the suspects.** Each wrong half costs a broken connection. One at a time costs a round trip for each suspect, and breaks only for the culprit.
- **The driver says that the frame was too large, and suspects are followed one at a time.**

## Wrong guesses

We first looked for suspects only on a connection that had been accepted. But the Ready can be in the very frame that is too large, and then the device
never found any. We also counted a device with a group set aside as settled, and an older test of a lying relay rightly objected.

We took it that refused requests already backed off to ten seconds. Counting showed 1,530 in an hour, because the timer for silence always ran out first.
After a minute of refusals it no longer does.

## What remains

On the native transport each retry of an oversized record breaks the connection once more: nine times in the first hour of a test, then hourly.
In the tests the other groups' messages still arrive within two seconds. A group that stays aside for 30 days has a gap, like any absent device.
