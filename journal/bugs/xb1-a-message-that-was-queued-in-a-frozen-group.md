# A message that was queued in a frozen group can end as "perhaps sent"

Bug: XB1, KA33

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

**As XB1.**

- Screen: the old group, after the restart.
- Steps: restore. A member writes in the frozen group, and it shows "Waiting until the relays have this group's lost records". She reloads. The steward taps Restart.
- Second way: she writes while the relays are down ("Waiting for a connection"), closes the app, and opens it after the restart.
- Expected: "Not sent", which is what a member who did not reload gets.
- Got: "Perhaps sent, but this device was away too long to tell whether the message was sent". Nobody has the message, and she was away for seconds. She may well not repeat it.
- Seen on three devices. Phones close apps all the time, so this is the usual case.
- Where to look: `fail_frozen_messages` in crates/device/src/group/dispatch/seats.rs, and the words of `Failure::Unknown`.

**As KA33.**

- **What.** A message that was queued in a frozen group can end as of unknown fate, in place of "send it again", once the app has been reloaded
- **Recorded in.** Only a comment: `testing/sim/src/run/scenes/restarts.rs:193`
- **Evidence.** Read: `seats.rs:504-511`

**Fix.** A reloaded app may be a copy of another, which might have sent the message. In a frozen group that no longer counts, so a message that this device never encrypted is refused, to be sent again. One that it had posted before the loss, and never saw confirmed, is still of unknown fate, as members may have read it.

**Test.** `stale_admins_who_restart_at_once_get_one_group_with_nobody_who_was_removed` asks again for the refusal of the held message, on phones that crash.
The web app has "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
