# Several small displays in a chat are wrong

Bug: WT14

Found by: the independent test of the web app at `414cbc76`.

Open: A chat's count of unread messages came back once after it had been read.

**How it showed.** A link that crossed a long message's cut led to part of its address. A reply to a deleted message called that not on this device. A caption could not be edited to nothing.

**Cause.** The cut took no account of links, a quotation had one wording for every absence, and Send needed words.

**Fix.** A piece is extended to the end of its link, a deleted message is called that, and the edit of a file needs no words. Unread messages that came back after a reload were seen once, and not in 12 more tries, so nothing was changed for that.

**Test.** "a link is the address that was written, and search needs no accents", in `web/tests/text.spec.ts`; "a reply follows its message, and stays a reply if that goes", in `web/tests/words.spec.ts`; "a file is judged and kept as it was attached", in `web/tests/words.spec.ts`.
