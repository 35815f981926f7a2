# `read -n` marked what it had left out

Bug: V18
Found by: the independent test of devices at `414cbc76`

An edit, and a disappearing message from the reader's other device, were marked as read and never shown.

**Cause.** Only other people's new messages held the mark back.

**Fix.** Any line does, but for what this device itself did with success.

**Test.** `an_edit_that_read_leaves_out_stays_unread`.
