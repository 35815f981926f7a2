# A double tap sent a hidden draft

Bug: WT4
Found by: the independent test of the web app at `414cbc76`

A double tap on Send after an edit also sent the draft behind it.

**Cause.** The first tap put the draft back, and Send stayed enabled.

**Fix.** The tapped spot is covered for half a second ([the rule](../decisions/only-what-is-seen-counts.md)). Enter does not send that draft for as long, unless it is typed in, nor when the key repeats.

**Test.** "sending an edit twice does not send the draft behind it" in `web/tests/seen.spec.ts`.
