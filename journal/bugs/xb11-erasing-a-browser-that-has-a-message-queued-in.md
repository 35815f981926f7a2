# Erasing a browser that has a message queued in a frozen group gives the wrong reason

Bug: XB11

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: Erasing a browser that has a message queued in a frozen group gives the wrong reason.

- Steps: write in a frozen group, then erase the device.
- Got: "Some messages or changes were not sent. Day: this device has been revoked, or has expired." The cause was the frozen group, and the screen does not say which message.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
