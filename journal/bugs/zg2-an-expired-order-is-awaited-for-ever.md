# An order that has expired is awaited for ever

Bug: ZG2

Found by: the independent test of the fixes to history's debts and unread messages.

Open: History whose giver was away for a month is awaited for ever, and `devices share` then exits with 4.

**How it showed.** `devices share` exits with 4, and its device next runs after 33 days. The taker says for good that messages are on their way, and its own `devices share` exits with 4.

**Cause.** The giver dropped its order with no word, and the taker's claim had no end.

**Fix.** [A patch](../tried/no-history-is-awaited-for-ever.patch) has one, with a test, and has yet to pass the whole suite. A claim ends 30 days after the giver last said that it owed anything, and counts as a loss.

**Test.** `audit/bugs/device/zg2_an_expired_order_is_awaited_for_ever.py` is expected to fail.
