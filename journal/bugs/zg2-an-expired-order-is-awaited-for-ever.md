# An order that has expired is awaited for ever

Bug: ZG2

Found by: the independent test of the fixes to history's debts and unread messages.

**How it showed.** `devices share` exits with 4, and its device next runs after 33 days. The taker says for good that messages are on their way, and its own `devices share` exits with 4.

**Cause.** The giver dropped its order with no word, and the taker's claim had no end.

**Fix.** A claim ends 30 days after the giver last said that it owed anything, and counts as a loss.

**Test.** `history_whose_order_has_expired_is_lost_and_no_longer_awaited`, and `audit/bugs/device/zg2_an_expired_order_is_awaited_for_ever.py`.
