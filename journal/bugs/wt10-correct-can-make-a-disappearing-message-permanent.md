# "Correct" can make a disappearing message permanent

Bug: WT10

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A message was queued with a lifetime, the setting was turned off, and the correction arrived with none.

**Cause.** Correct cancelled the message and put its words in the box, so they were queued afresh as a new one.

**Fix.** [A queued text is corrected where it stands](../decisions/corrections-stay-in-the-queue.md).

**Test.** "a corrected message keeps its place, reply and lifetime", in `web/tests/words.spec.ts`.
