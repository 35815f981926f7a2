# A stranger's groups can exceed the quota on downloads

Bug: K8

Found by: the review of the project's own records at `414cbc76`.

**How it showed.** In the simulator's hostile seed 186335903217776, a phone fetched 4,572,853 bytes of requests, where the check allows 3,670,016.

**Cause.** A download in chunks was counted only once it was whole, and only if its group had not paused meanwhile. So several could run past the limit at once, and one that was cut short cost nothing.
That was found by reading. The seed takes another course on today's code, and passes with or without the fix, so it is not proved to be what that run met.

**Fix.** Chunks are counted as they come. A tree's are counted when it ends or begins again.

**Test.** `downloads_that_are_never_finished_use_up_a_strangers_share`.
