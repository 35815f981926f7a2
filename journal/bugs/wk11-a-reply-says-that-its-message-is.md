# A reply says that its message is not on this device

Bug: WK11

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Among the newest messages of a backlog, a reply to her own earlier message said that this was not on the device.

**Cause.** Quotations were looked for only among those newest messages.

**Fix.** The history is searched too. One that is in neither is called an earlier message.

**Test.** "a quotation, a file and a leave do not wait for a long backlog", in `web/tests/backlog.spec.ts`.
