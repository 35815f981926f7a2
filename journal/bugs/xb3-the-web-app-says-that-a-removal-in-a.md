# A removal in a frozen group was said not to be done, though it took effect

Bug: XB3

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: with the relays down, the steward removes zed. Restore, and she taps Restart.
- Expected: word that zed is out.
- Got: a red "Not done: this device was out of the group by then. You had asked to remove zed". The footer of the same screen says "Left out…: zed", and zed is not in the new group.

**Cause.** Giving way to a restarted group ended every intent as if the device had been removed.

**Fix.** A queued removal ends as moot if the new group has none of its targets. Otherwise it says that it has been asked for again there. Any other change says that the group was restarted.

**Test.** "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
