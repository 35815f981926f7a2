# Several small displays in a chat are wrong

Bug: WT14

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A link that crossed a long message's cut led to part of its address. A reply to a deleted message called that not on this device. A caption could not be edited to nothing.

**Cause.** The cut took no account of links, a quotation had one wording for every absence, and Send needed words.

**Fix.** A piece is extended to the end of its link, a deleted message is called that, and the edit of a file needs no words.

Once, and not in 12 more tries, a reload 0.8 s after a jump to a mention at the very end found all 100 messages unread. That was never reproduced, and needed no change of its own. A jump no longer marks anything as read,
so the count now shows before the reload too. And the worker answers the page only after it has saved, so a count that is shown as gone is gone from the disk.

**Test.** "a reload finds the count of unread messages as it was last shown", in `web/tests/seen.spec.ts`; "a link is the address that was written, and search needs no accents", in `web/tests/text.spec.ts`; "a reply follows its message, and stays a reply if that goes", in `web/tests/words.spec.ts`; "a file is judged and kept as it was attached", in `web/tests/words.spec.ts`.
