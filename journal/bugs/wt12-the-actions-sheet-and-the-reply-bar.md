# The actions sheet and the reply bar show words from before an edit

Bug: WT12

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** After an edit, the sheet and the bar still had the old words, and Copy copied those.

**Cause.** Both held a copy, and checked only that its message still existed.

**Fix.** Both take the message again whenever the history changes.

**Test.** "a reply follows its message, and stays a reply if that goes", in `web/tests/words.spec.ts`.
