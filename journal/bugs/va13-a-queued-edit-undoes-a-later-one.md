# A queued edit undoes a later one from another device

Bug: VA13

Found by: the independent test of the clients at `414cbc76`.

**How it showed.** An edit that was queued offline undid a later one from its author's laptop.

**Cause.** The last edit in the log wins, whenever it was written.

**Fix.** A device that reads its own person's edit fails any edit of that message which it had queued earlier. The words are kept, to be sent again.

**Test.** "a queued edit is searched, and yields to a later one", in `web/tests/words.spec.ts`.
