# Python's `multiprocessing` locks the device

Bug: O8

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Python programs that use the bindings in ordinary ways.

**Cause.** The folder's lock was let go only by closing its file, which a child of `fork` keeps open. The child also has none of the library's threads.

**Fix.** The lock is let go explicitly. A call in a forked child fails with `Stopped`, and says to use `spawn`. So such a child still cannot open a client of its own.

**Test.** The second of `crates/ffi/tests/test_processes.py`.
