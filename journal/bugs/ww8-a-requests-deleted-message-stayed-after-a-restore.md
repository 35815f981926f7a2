# A request's deleted message stayed after a restore

Bug: WW8

Found by: the independent test of the clients after `598afa08`.

**How it showed.** A new device restored a backup that had a request's message. The old phone read its deletion behind a backlog, and the new one kept the words.

**Cause.** The old phone had answered the question before it read that, and passed on no later deletion of a request, lest a stranger make it send.

**Fix.** It passes those on to a sibling that has asked in the last 30 days.

**Test.** `audit/bugs/device/ww8_a_requests_deleted_message_stays_after_a_restore.py`.
