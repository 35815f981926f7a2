# After one refused dial, `send NAME` posted in the group that used to have that name

Bug: FB3

Found by: the independent test of the fixes at `5cf4e5b8`.

The command then connected, and exited with 0 and no warning.

**Cause.** J10's check of the name ended at the first round of failed dials. The message was queued by the stored name, and the command went on to wait for a relay.

**Fix.** `send`, `attach`, `add` and `rotate` do their waiting before they queue anything by a name, and say so. If no relay answers in the command's time, they queue by the stored name, with a warning, and exit with 4.

**Cost.** A command that is interrupted during that wait has queued nothing. An id or `--no-wait` queues at once.

**Not chosen.** Queuing the message paused until the name is checked: a pause is not saved, so another process on the device would send it. Making `remove` and `leave` wait too: they must be on disk at once, to hold back later messages. With no relay in reach at first, those two still go by the stored name.

**Test.** `a_name_is_checked_with_a_relay_that_answers_late`.
