# A linked device's first `read --follow` omits what is unread

Bug: ZG4

Found by: the independent test of the fixes to history's debts and unread messages.

Open: As a linked device's first command, `read --new --follow` omits the unread earlier messages, and `chat` leaves them unread. Run `status` first.

**Cause.** Not traced. Both probably take the read mark before the history has come, and then move it, so that it is not put back. The messages stay unread on the old device.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zg4_a_first_follow_omits_what_is_unread.py`, expected to fail.
