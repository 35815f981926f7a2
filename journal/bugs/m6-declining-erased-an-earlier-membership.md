# Declining erased an earlier membership

Bug: M6

Found by: the independent review of `48cb672` (devices; the web app).

**How it showed.** Someone accepted a group, talked there and was removed. A stranger added her again, and she declined. That erased
the messages of both memberships, her own included, and hid the group, on the command line and in the web app alike.

**Cause.** A group had one `Consent`, so a request was always taken to be all that the device had of it.

**Fix.** A group remembers the end of its latest membership that was more than a request (`Past` in `consent.rs`). `Declined` names that removal,
and a conversation erases only what follows it. Such a group stays in the list, as one that the device is no longer in. A group that was only ever
a request is erased and hidden, as before.

**Cost.** The device's store has a new format: a group's header and the `Declined` entry each gain a field.

**Tests.** `declining_erases_the_request_and_no_membership_that_was_accepted`, `declining_to_come_back_keeps_the_history_of_an_earlier_membership` on real
relays, and "declining to come back to a group keeps its earlier history" in `web/tests/losses.spec.ts`.

Checked independently: the browser's test fails when the fix is taken out, so its longer wait eases nothing.
