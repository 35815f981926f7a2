# A push stays due until its service takes it

**Problem.** One push stands for all of a group's messages until the device returns. So whatever was logged as sent, and was not, silenced the group: a refusal (O6), a day of failures (K24),
and a push that the service soon forgot (O7). One node's settings or resolver could end a subscription, which a closed app cannot renew (O5).

**Rule.** Only a 2xx answer logs a push as sent. Only 404, 410 or a key that is not on the curve ends a subscription. Everything else is tried again, at last every six hours,
for as long as the device is valid, in the group and has not read the message.

**A short `TTL`.** We considered three ways.

| Way | Against it |
|---|---|
| Arm every group again after some hours | It breaks the promise of one push for a group, for services that do keep it |
| Log when the push expires | A new format, for a fact that is harmless to lose |
| Log that it stands for no later message, and have the leader hold those back until it expires | A failover can bring one early push |

We chose the last, as a failover may repeat a push anyway.

**Cost.** An endpoint that is dead without saying so gets four tries a day for each unread group, and more after each change of leader. We have not measured that at Harborline's size.
A device whose endpoint the relays forbid is no longer told so by losing its subscription. See WK4.
