# A message that is sent just as another tab takes over can be lost or left in the box

Bug: WK12

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** After a takeover the new tab offered a caption that had been sent. The last words of a burst were only in the old tab's memory, which did not show them.

**Cause.** The draft was cleared by a later save than the one that queued it, and files were queued one save at a time. A displaced tab can save nothing.

**Fix.** One transaction queues the words and all the files, and clears their drafts. A displaced tab shows the words that it could not save.

**Test.** "a takeover leaves words and files either queued or unsent", in `web/tests/words.spec.ts`.
