# "Go to the latest" left the count

Bug: WT13
Found by: the independent test of the web app at `414cbc76`

After a long catch-up, that button cleared nothing.

**Cause.** It moved the view without noting that the reader had chosen to pass what was unread.

**Fix.** It notes that.

**Test.** "a jump that lands at the end passes nothing, and going to the latest does" in `web/tests/seen.spec.ts`. That reaches the same state by a jump, and not by a catch-up.
