# The @ button came back for a mention that had been seen

Bug: XT5

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

- Steps: with 121 unread and one mention, tap @, read it, go back to the list and open the group again.
- Expected: no @ button, as the list's @ badge has gone.
- Got: the button is back, and goes to the same mention. It came back even after she had replied to it. With two mentions, it goes to the one that she has seen first.

**Cause.** Only the list's badge went by the saved mark of what had been seen. The button went by one in the page.

**Fix.** Both go by the saved one.

**Test.** "the list tells of a mention only until it has been seen", in `web/tests/screens.spec.ts`.
