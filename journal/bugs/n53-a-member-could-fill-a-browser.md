# A member could fill a browser's storage, and so stop the app for good

Bug: N53

Found by: not recorded.

**How it showed.** Once a member's messages had used up the browser's quota, the next save failed and the app stopped. At every start it fetched the same messages and stopped again. Nothing in the app
could free room, so the only way on was to erase the device.

**Cause.** History only grew, a start always went online, and even a start has to write a little.

**Fix.** A group's details can delete its messages and files from this device, a few [segments](h16-a-long-history-stops-the-web-app.md) at a time. The screen that says that the device is out of room
offers to open the app offline, where the user can do that, and ask to leave. The app keeps a file of 4 MiB, which it gives up for such a start, and makes again before it next goes online.

**Cost.** 4 MiB of storage. While storage is full, no group receives anything, and the messages wait on the relays. A device that leaves still reads what was sent before it left, so after a long flood
its user may have to delete more than once.

**Test.** "a phone that a member has filled can delete that group's messages, and leave", in `web/tests/losses.spec.ts`, under Chromium's own quota.

Checked independently: that test passed without the reserve, as the save that failed left room enough. It now takes that room away, and fails without the reserve.
"a double tap does not delete a group's messages" tries the new button.

The change to that test was checked independently, by reading: it only takes room away, and no assertion has changed.
