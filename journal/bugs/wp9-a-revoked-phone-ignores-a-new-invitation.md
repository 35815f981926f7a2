# A revoked phone ignores a new invitation or recovery code

Bug: WP9

Found by: the independent test of the web app at `414cbc76`.

Open: A revoked phone ignores a new invitation or recovery code.

**Not reached.** No fix has been tried.

**Test.** None yet.
