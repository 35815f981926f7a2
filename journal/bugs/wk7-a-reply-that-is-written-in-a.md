# A reply that is written in a backlog can fail out of its writer's sight

Bug: WK7

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** A member was removed and added again while away. Her reply failed at the old removal, 1,500 messages above the end, and nothing showed that.

**Cause.** The outbox ends with its seat, and a failure was shown only at its place in the timeline.

**Fix.** The library [keeps her reply for the next seat](jb2-somebody-who-was-removed-and-added-again.md). For a message that does fail, the list of groups marks its group,
and its chat leads to it, until it is sent again or discarded.

**Tests.** "a reply goes although its writer has yet to read of being removed and added again" and "a message that fails far from the end of its chat is pointed to", in `web/tests/words.spec.ts`.
