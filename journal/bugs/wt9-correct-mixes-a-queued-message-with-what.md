# "Correct" mixes a queued message with what is being typed

Bug: WT9

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Correct joined the queued words to the draft, and dropped an open reply or edit.

**Cause.** Correct cancelled the message and put its words in the box, so they were queued afresh as a new one.

**Fix.** [A queued text is corrected where it stands](../decisions/corrections-stay-in-the-queue.md).

**Test.** "a corrected message keeps its place, reply and lifetime", in `web/tests/words.spec.ts`.
