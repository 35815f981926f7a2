# The web app skipped rows of a list in silence

Bug: VD4

Found by: the independent test of the clients at `5af2dfa2`.

**How it showed.** Two leavers were listed above a blank row and a table. The app removed only those in the table, and said nothing of the two.

**Cause.** Such rows are taken for a title, as a title of one word looks like a handle. The command line names them, and the app did not.

**Fix.** The app names each of those rows before anything is done.

**Test.** "a spreadsheet's list adds its people, and each bad row is named with its cause", in `text.spec.ts`.
