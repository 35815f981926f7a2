# Messages disappeared unread in a browser

Bug: WT1
Found by: the independent test of the web app at `414cbc76`

A disappearing message was erased under an open photo, and others after matching a search's first letter for 0.2 s.

**Cause.** Being in the viewport counted as shown, under a dialog too, and so did being a hit for any time.

**Fix.** Nothing counts while a sheet is open, and a hit shows no words of an unshown message ([the rule](../decisions/only-what-is-seen-counts.md)).

**Test.** "nothing under an open photo is read or begins to disappear" in `web/tests/seen.spec.ts`. The search in `traces.spec.ts` had expected a hit to start the lifetime, and now expects that only of its chat.
