# A queued message's buttons were hidden

Bug: WT11
Found by: the independent test of the web app at `414cbc76`

The last queued message had its buttons below the view, so those above the box were the wrong ones.

**Cause.** They appear after a second, and the view did not follow.

**Fix.** It does.

**Test.** "a double tap cancels one queued message, whose buttons are in view" in `web/tests/seen.spec.ts`.
