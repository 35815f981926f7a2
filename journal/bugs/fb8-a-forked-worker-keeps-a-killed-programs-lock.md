# A killed program's forked worker keeps the device locked

Bug: FB8

Found by: the independent test of the fixes at `5cf4e5b8`.

**How it showed.** A Python bot with a forked `ProcessPoolExecutor` got SIGTERM. Every command then exited with 6.

**Cause.** O8's fix unlocks in `Drop`, which a killed process never runs, and the child shares the `flock`.

**Fix.** The lock files are in one table, which a `pthread_atfork` handler closes in the child. A child does not inherit `fcntl` locks, but those exclude neither a second client in one process nor the released programs, which use `flock`.

**Cost.** The product's only `unsafe` block, to install the handler.

**Test.** The one with a killed parent, in `crates/ffi/tests/test_processes.py`.
