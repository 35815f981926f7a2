# A reply becomes a plain message, without a word, if its target disappears

Bug: VA16

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** The reply bar went with its message, and "No" then seemed to answer another question.

**Cause.** An open reply was cancelled when its message went.

**Fix.** It stays a reply, keeps only the number of its record, and says that the message has gone.

**Test.** "a reply follows its message, and stays a reply if that goes", in `web/tests/words.spec.ts`.
