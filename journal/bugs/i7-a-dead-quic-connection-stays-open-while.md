# A dead QUIC connection stays open while anything is written to it

Bug: I7

Found by: the independent test of stalls at `414cbc76`.

**How it showed.** Each write to a dead QUIC connection counts as activity, so `limits.idle_s` does not close it.

**Cause.** A write into the send buffer counted as activity, and nothing gave up on data that was never acknowledged.

**Fix.** A connection that answers nothing for `limits.idle_s` after a write ends. On Linux, TCP has the same limit, where the kernel's default was about 15 minutes.

**Test.** `a_connection_that_answers_no_write_ends_however_often_it_is_written_to`. The limit for TCP has no test.
