# Several small displays about people are wrong

Bug: WP12

Found by: the independent test of the web app at `414cbc76`.

Open: Several small displays about people are wrong.

**Not reached.** No fix has been tried.

**Test.** None yet.
