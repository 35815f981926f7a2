# The web app dropped messages for a leave that was then refused

Bug: DD6

Found by: the independent test of the fixes at `e6414bd8`.

Open: If a browser runs out of room, you delete a group's messages and leave it, and that leave is then refused, the messages that came meanwhile are gone too.

**How it showed.** She had deleted a group's messages, and later asked to leave it while offline. The leave was refused, and a message that had come meanwhile was gone.

**Cause.** LC4's fix stored nothing of an empty group from the moment that a leave was queued.

**Fix.** It does so only if she emptied and left the group while the app was offline to make room.

**Tried.** Dropping messages only once the relays had confirmed the leave would end the rest. But LC4's test then failed in one run of six, probably as too much came before the confirmation.

**Test.** None in the suite, for either case.
