# Somebody who was left out of a restart got no true account of it

Bug: XB9

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- If her app was open during the restart, it goes on saying "held up" and takes messages as "Waiting". It still did 4 minutes later, and after "Try again". Only a reload told her of the restart.
- A member who was removed while away keeps a working message box. What she writes fails with "send it again in the new one", which she is not in, beside a "Send again" button.

**Cause.** The relays tell of a restart by offering a seat, or in answer to a report, which a device made only as it connected.

**Fix.** `Device::retry_group` reports again for a frozen group. The app calls that when such a group is opened, and every 15 s while it is shown. One who is left out then has no box, and the advice to send again depends on being added.

Asking for every frozen group on a timer was rejected, as after a restore that is every group of every device. So a row in the list says "Frozen" until it is opened, or the app connects again.

**Test.** "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
