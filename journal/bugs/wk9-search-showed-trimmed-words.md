# Search showed trimmed words

Bug: WK9
Found by: the independent test of the web app at `414cbc76`

A hit stayed listed after the limit had deleted its message.

**Cause.** Trimming reported only files as erased.

**Fix.** It reports every message.

**Test.** "the oldest by time go first, and leave a search's hits" in `web/tests/limit.spec.ts`.
