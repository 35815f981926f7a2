# After a leave, the app says that the relays have yet to hear of it

Bug: WK10

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** The others saw her leave at once, and she read that the relays had yet to hear of it.

**Cause.** The app went by the log as far as it had read it.

**Fix.** It also takes the relay's confirmation, as the command line does. That comes once another member has committed the leave, and until then the app says only that it is unconfirmed.

**Test.** "a leave is confirmed before a long backlog has been read", in `web/tests/backlog.spec.ts`.
