# The web app says of people in your groups that they are in none

Bug: WP7

Found by: the independent test of the web app at `414cbc76`.

Open: The web app says of people in your groups that they are in none.

**Not reached.** No fix has been tried.

**Test.** None yet.
