# `send --no-wait` exited with 3 and hid that earlier lines were queued

Bug: V10

Found by: the independent test of devices at `414cbc76`.

A script that followed the guide sent them twice.

**Cause.** With `--no-wait` no line was ever printed.

**Fix.** If a line is turned down, each earlier one has a line that says `queued`.

**Test.** `lines_that_are_queued_before_one_that_is_turned_down_say_so`.
