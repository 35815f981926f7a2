# A running `send` ignored `disappear`

Bug: VC4

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** Lines that `send` read after `disappear GROUP 1h` had no lifetime.

**Cause.** It read the setting once.

**Fix.** It reads the setting for each batch of lines.

**Test.** `a_running_send_takes_up_a_new_lifetime`.
