# `send --no-wait` can exit with 3 although earlier lines are sent

Bug: V10

Found by: the independent test of devices at `414cbc76`.

Open: `send --no-wait` can exit with 3 although earlier lines are sent.

**How it showed.** `send --no-wait` exits with 3 and prints no line, and the earlier lines go out all the same. V11: a command panics if its standard error cannot be written.

**Not reached.** No fix has been tried.

**Test.** [`v10_v11_exit_codes.py`](../../audit/bugs/device/v10_v11_exit_codes.py) and [`format.rs`](../../crates/sequencer/src/format.rs) and [`mod.rs`](../../crates/sequencer/src/state/mod.rs), expected to fail.
