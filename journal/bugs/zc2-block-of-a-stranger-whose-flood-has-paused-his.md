# `block` of a stranger whose flood has paused his request waits 30 s and exits with 4, though the block holds

Bug: ZC2

Found by: the independent test of the fixes that followed `598afa08`.

Open: `block` of a stranger whose flood has paused his request waits 30 s and exits with 4, though the block holds.

- **Harm:** it waits 30 s and exits with 4, "the relays have not confirmed this", though the block and the leave are in force. `status` goes on saying that 1 is queued.
- **Takes:** a stranger's joined direct request with over 8 MiB that has not been fetched.
- **Promise:** D132, and the meaning of exit code 4.
- **Cause:** `can_leave_direct` passes as the request is not paused *yet*. It pauses while reading up to its own leave, which `await_leave` waits for.
- **Rule:** report on the relay's word, as `remove` does behind a backlog.
- **Runs:** the leave stayed queued in every run. The exit code is a race: once it was 0, after 23 s. 598afa08 exits with 0 in 3 s (and leaves it open).

**Fix.** None has been tried.

**Test.** `audit/bugs/device/zc2_a_block_of_a_flooding_stranger_never_finishes.py`, expected to fail.
