# The @ button comes back for a mention that has been seen

Bug: XT5

Found by: the independent test of the web app at `598afa08`. What follows is of that commit.

Open: The @ button comes back for a mention that has been seen.

- Steps: with 121 unread and one mention, tap @, read it, go back to the list and open the group again.
- Expected: no @ button, as the list's @ badge has gone.
- Got: the button is back, and goes to the same mention. It came back even after she had replied to it. With two mentions, it goes to the one that she has seen first.

**Fix.** None has been tried.

**Test.** None yet: it has only the steps above.
