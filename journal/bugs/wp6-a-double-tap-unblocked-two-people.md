# A double tap unblocked two people

Bug: WP6
Found by: the independent test of the web app at `414cbc76`

Two taps on Unblock, 150 ms apart, unblocked two people.

**Cause.** The next row slid under the finger.

**Fix.** The tapped spot is covered for half a second ([the rule](../decisions/only-what-is-seen-counts.md)).

**Test.** "a double tap unblocks one person" in `web/tests/seen.spec.ts`.
