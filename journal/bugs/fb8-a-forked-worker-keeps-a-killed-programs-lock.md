# A killed program's forked worker keeps the device locked

Bug: FB8

Found by: the independent test of the fixes at `5cf4e5b8`.

Open: If a program is killed while a child that it made by `fork` lives on, the device stays locked until that child ends.

**How it showed.** A Python bot with a forked `ProcessPoolExecutor` got SIGTERM. Every command then exited with 6.

**Cause.** O8's fix unlocks in `Drop`, which a killed process never runs, and the child shares the `flock`.

**Not reached.** No fix has been tried. A child does not inherit `fcntl` locks, but those neither exclude a second client in one process nor the released programs, which use `flock`. Closing the files in a `pthread_atfork` handler would keep both.

**Test.** [`fb8_a_forked_worker_keeps_a_killed_programs_lock.py`](../../audit/bugs/signal/fb8_a_forked_worker_keeps_a_killed_programs_lock.py), expected to fail.
