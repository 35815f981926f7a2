# A file from before a restore downloads without end

Bug: XB5

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Screen: the old group, after the restart.
- Steps: tap Download on a file that this device had not fetched.
- Expected: word that the relays no longer have it.
- Got: the button stays as "Stop downloading", with no error. It was still so after 7 minutes on one device ("0 bytes of 20 bytes"), and after 1 and 3 minutes on two others.

**Cause.** A Fetch has the device's cursor, and a node that has not come so far says "not yet". It never would.

**Fix.** A device gives no cursor for a group that it last read before the relays lost entries, and is told that the file is gone.

**Test.** `a_file_from_before_a_restore_is_said_to_be_gone`.
The web app has "everybody gets a true account of a restore and a restart", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
