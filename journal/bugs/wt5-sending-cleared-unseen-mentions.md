# Sending cleared unseen mentions

Bug: WT5
Found by: the independent test of the web app at `414cbc76`

A reply to the first of 200 unread messages marked them all read.

**Cause.** Sending moves the view to the end, which counted as choosing to pass them.

**Fix.** It is a jump like any other, and passes nothing.

**Test.** "sending passes no unread mention" in `web/tests/seen.spec.ts`.
The keyboard's test in `access.spec.ts` had relied on sending to mark all as read. It now presses "Go to the latest" first, with the same bounds.
