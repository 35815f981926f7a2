# A double tap cancelled two messages

Bug: WT3
Found by: the independent test of the web app at `414cbc76`

A double tap on "Do not send" destroyed a second queued message.

**Cause.** The next row's button slid under the finger.

**Fix.** The tapped spot is covered for half a second ([the rule](../decisions/only-what-is-seen-counts.md)).

**Test.** "a double tap cancels one queued message, whose buttons are in view" in `web/tests/seen.spec.ts`.
