# On a thin link, `read` never got past one long message

Bug: V5

Found by: the independent test of devices at `414cbc76`.

At 128 kbit/s `read` and `status` gave up in the middle of a frame, every time, so the device never caught up.

**Cause.** Only whole records counted as progress.

**Fix.** `State::headway` also counts saved pages of commits, and the parts of a long frame while a group is behind.

**Not chosen.** Counting all bytes: pongs would keep a command waiting for ever.

**Test.** `read_stays_while_a_long_message_is_arriving`.
