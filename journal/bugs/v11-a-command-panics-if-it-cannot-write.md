# A command panics if it cannot write to standard error

Bug: V11

Found by: the independent test of devices at `414cbc76`.

Open: A command panics if it cannot write to standard error.

**How it showed.** `send --no-wait` exits with 3 and prints no line, and the earlier lines go out all the same. V11: a command panics if its standard error cannot be written.

**Not reached.** No fix has been tried.

**Test.** [`v10_v11_exit_codes.py`](../../audit/bugs/device/v10_v11_exit_codes.py), expected to fail.
