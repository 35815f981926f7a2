# A list of people to remove took the user's own other devices

Bug: VA15

Found by: the independent test of the clients at `414cbc76`.

In the web app, mia removed the people in a file that had `Mia`. Her laptop was removed too.

**Cause.** The only guard was in the page, and compared handles exactly.

**Fix.** The request itself is refused if any name selects the user, as on the command line. The library and the bindings still remove a person's own other devices when asked to, as they document.

**Test.** The end of the test of lists in [`text.spec.ts`](../../web/tests/text.spec.ts).
