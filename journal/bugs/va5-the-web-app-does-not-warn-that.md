# The web app does not warn that HEIC and MOV files may hold a location

Bug: VA5

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** `IMG_0003.HEIC`, or the same with no ending, went with no warning.

**Cause.** The warning went by the type that the browser guesses from the name.

**Fix.** It also goes by how the file's content begins.

**Test.** "a file is judged and kept as it was attached", in `web/tests/words.spec.ts`.
