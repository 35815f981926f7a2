# Unread messages of an ended conversation do not follow a link

Bug: ZG3

Found by: the independent test of the fixes to history's debts and unread messages.

Open: Unread messages of a conversation that has ended are not new on a linked device, and reading them there does not clear them on the old one.

**Cause.** A giver surveys only groups in which the taker has a seat, and read marks are kept alike only in those. This is what is left of XF5.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zg3_unread_in_an_ended_conversation.py`, expected to fail.
