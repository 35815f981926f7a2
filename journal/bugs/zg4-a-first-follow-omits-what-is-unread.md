# A linked device's first `read --follow` omits what is unread

Bug: ZG4

Found by: the independent test of the fixes to history's debts and unread messages.

**How it showed.** As a linked device's first command, `read --new --follow` omitted the unread earlier messages, and `chat` left them unread.

**Cause.** Both took the read mark before the history had come.

**Fix.** If the user has another device and a relay answers at once, both first take in what her devices have sent.

**Test.** `audit/bugs/device/zg4_a_first_follow_omits_what_is_unread.py`.
