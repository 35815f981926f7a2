# A mention of a handle with spaces can alert the owner of a shorter one

Bug: VA7

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** `@ben de Vries` alerted `ben` if the longer handle had no device, or was added while the message was queued.

**Cause.** Mentions were settled once, on queueing, among the members with devices.

**Fix.** They are settled among all on the roll, and again as the message is first encrypted.

**Test.** "a mention is of the person who is meant", in `web/tests/truth.spec.ts`.
