# A queued message stayed behind a backlog that the relays held

Bug: GE1

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

**Cause.** The fix of [VB5](vb5-the-guide-says-that-send-waits-for.md) let a command leave another group's backlog with the relays, even if a message was queued behind it.

**Fix.** It stays for such a backlog, as it did before.

**Test.** [`ge1_a_queued_message_stays_behind_a_held_backlog.py`](../../audit/bugs/signal/ge1_a_queued_message_stays_behind_a_held_backlog.py).
