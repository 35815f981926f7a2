# Unread messages of an ended conversation do not follow a link

Bug: ZG3

Found by: the independent test of the fixes to history's debts and unread messages.

**How it showed.** Unread messages of a conversation that had ended were not new on a linked device, and reading them there did not clear them on the old one.

**Cause.** A giver surveyed only groups in which the taker had a seat, and read marks were kept alike only in those.

**Fix.** A giver surveys every group that it sends, and a taker keeps read marks alike in those of which it has only the history.

**Test.** `audit/bugs/device/zg3_unread_in_an_ended_conversation.py`.
