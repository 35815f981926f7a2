# A jump that landed at the end marked all read

Bug: WT6
Found by: the independent test of the web app at `414cbc76`

A jump to a mention or a match in the last screenful cleared 200 unread messages.

**Cause.** It was taken for following the end.

**Fix.** After any jump, following marks nothing until no unread message is above the view.

**Test.** "a jump that lands at the end passes nothing, and going to the latest does" in `web/tests/seen.spec.ts`.
