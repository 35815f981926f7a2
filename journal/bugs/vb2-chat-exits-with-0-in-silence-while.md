# `chat` exits with 0 in silence while a `/remove` is still queued

Bug: VB2

Found by: the independent test of the clients at `9c3e7339`.

**How it showed.** `chat` does not end as if all were done while a removal that was typed there is still queued.

**Cause.** As it ended, `chat` listed only unsent messages.

**Fix.** It also says how many changes are still queued.

**Test.** `leaving_a_chat_tells_of_a_change_that_is_still_queued`.
