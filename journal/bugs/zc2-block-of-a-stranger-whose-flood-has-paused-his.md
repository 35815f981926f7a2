# `block` of a stranger whose flood has paused his request waits 30 s and exits with 4, though the block holds

Bug: ZC2

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** After a `block` of a stranger whose flood has paused his request, `status` counts the leave as queued, though it holds.

- **Harm:** it waits 30 s and exits with 4, "the relays have not confirmed this", though the block and the leave are in force. `status` goes on saying that 1 is queued.
- **Takes:** a stranger's joined direct request with over 8 MiB that has not been fetched.
- **Promise:** D132, and the meaning of exit code 4.
- **Cause:** `can_leave_direct` passes as the request is not paused *yet*. It pauses while reading up to its own leave, which `await_leave` waits for.
- **Rule:** report on the relay's word, as `remove` does behind a backlog.
- **Runs:** the leave stayed queued in every run. The exit code is a race: once it was 0, after 23 s. 598afa08 exits with 0 in 3 s (and leaves it open).

**Fix.** A paused request sent nothing at all, so it could not ask whether its leave was logged. It now sends its leave and that question, as a group behind a backlog does, and fetches nothing for it. A leave that the relay has confirmed there is not counted as queued. So `block` also ends a conversation that was paused beforehand, which was half of XD18.
Reading up to the leave would have let the stranger decide how much a block downloads.

**Test.** `a_block_of_a_stranger_is_confirmed_although_his_flood_pauses_the_request`, and `audit/bugs/device/zc2_a_block_of_a_flooding_stranger_never_finishes.py`.
