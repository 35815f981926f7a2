# A backlog can fill a phone again after its group has been left

Bug: LC4

Found by: `make test` at `86687df`.

**How it showed.** "A phone that a member has filled can delete that group's messages, and leave" failed in 7 of 14 runs on a busy machine. Back online, the app stopped again for lack of room.

**Cause.** A device reads up to its leave. Of the test's 24 MB, the app and its reserve take 11. So about 13 MB of the flood fitted, and the other 11 then had to fit in the 12 that deleting had freed.
In twelve traced runs, the five that had filled at 23.5 MB or less ran out again, and the seven at 23.7 or more did not.

**Fix.** Once a group is both empty and being left, in either order, while the app is offline to make room, the app stores no more messages of it. The test's quota, which had been raised to 27 MB, is 24 again.

**Cost.** The backlog is still downloaded. Nothing is dropped until the relays have confirmed the leave ([DD6](dd6-the-web-app-dropped-messages-for-a-refused-leave.md)).

**Test.** That test, which now also runs with 22 MB. It sends 80 more messages, as without those it passed once at 22 MB with no fix.
