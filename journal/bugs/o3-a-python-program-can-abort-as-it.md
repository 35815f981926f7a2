# A Python program can abort as it exits

Bug: O3

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Python programs that use the bindings in ordinary ways.

**Cause.** Python ends a thread that asks for its lock while the interpreter exits, by unwinding its stack. That reached the start of the thread for wake-ups, which aborts.

**Fix.** A guard in that thread parks it when it is unwound.

**Test.** The first of `crates/ffi/tests/test_processes.py`.
