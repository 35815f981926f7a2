# A reply says that its message is not on this device

Bug: WK11

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Among the newest messages of a backlog, a reply to her own earlier message said that this was not on the device.

**Cause.** Quotations were looked for only among those newest messages.

**Fix.** The app no longer shows the newest messages ahead of a backlog. Should it again, a quotation is looked for in the history too, and one that is in neither is called an earlier message.

**Test.** "a reply waits until a long backlog has been read", in `web/tests/backlog.spec.ts`.
