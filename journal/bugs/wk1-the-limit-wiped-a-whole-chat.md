# The limit wiped a whole chat

Bug: WK1
Found by: the independent test of the web app at `414cbc76`

Four downloads under a limit of 100 MB deleted all 35 messages of a chat.

**Cause.** A browser emptied whole segments, and took messages to make room for copies.

**Fix.** Copies go first, and then single messages, until the rest fits ([one rule](../decisions/a-limit-trims-the-oldest.md)).

**Test.** `a_limit_deletes_by_time_and_no_more_than_it_must`, and "downloads push out copies, and no message" in `web/tests/limit.spec.ts`.
