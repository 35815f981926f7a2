# Erasing a browser that had a message queued in a frozen group gave the wrong reason

Bug: XB11

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: write in a frozen group, then erase the device.
- Got: "Some messages or changes were not sent. Day: this device has been revoked, or has expired." The cause was the frozen group, and the screen does not say which message.

**Cause.** A device that has ended failed all its messages alike, as of unknown fate.

**Fix.** In a frozen group it fails them for that reason. The screen quotes how each begins.

**Test.** "after a restore a browser can be erased, or invited again", in `web/tests/restarts.spec.ts`, on a fast link and a slow one.
