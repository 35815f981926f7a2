# The web app cannot send a file whose original has been deleted, until it is reloaded

Bug: VA10

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** A file that was deleted after it had been attached failed with the browser's own error.

**Cause.** The page kept a reference to the file, and read it on Send.

**Fix.** It is copied as it is attached.

**Test.** "a file is judged and kept as it was attached", in `web/tests/words.spec.ts`.
