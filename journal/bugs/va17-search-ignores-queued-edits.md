# Search ignores queued edits

Bug: VA17

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** A message with a queued edit was found by its old words, and not by its new ones.

**Cause.** Queued changes were applied only to the hits.

**Fix.** Each message with a queued change is matched as it will read.

**Test.** "a queued edit is searched, and yields to a later one", in `web/tests/words.spec.ts`.
