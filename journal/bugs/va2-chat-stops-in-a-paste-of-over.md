# `chat` stopped in a paste of over 1 KiB

Bug: VA2

Found by: the independent test of the clients at `414cbc76`.

Of 25 pasted lines, 17 were sent. Each later key let another 1,024 bytes through.

**Cause.** crossterm's default reader is edge-triggered, and takes 1,024 bytes for each edge.

**Fix.** `chat` uses its level-triggered reader (`use-dev-tty`), on a thread.

**Test.** `chat_sends_all_of_a_long_paste_and_then_quits`.
