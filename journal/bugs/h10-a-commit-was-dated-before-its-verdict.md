# A commit was dated before its verdict

Bug: H10

Found by: the independent review of `48cb672` (keys).

**How it showed.** A member added a device by a key package whose lifetime began on the second at which the commit reached the
leader. The relay accepted the commit, every member refused it, and the group stopped for good.

**Cause.** The leader judges a commit at the time of its arrival, and dates the record after validation. The agreed time can step
back by some milliseconds in between, so members judged the same bytes at an earlier time than the relay had.

**Fix.** A commit's record is never dated before the time at which it was judged. Only two rules depend on the time. An expiry
that held at the verdict still holds later, and the end of a key package's lifetime was already checked again at the record's time.

**Cost.** None. The time that the record carries was an agreed time a moment earlier.

**Test.** `a_commit_that_the_relay_takes_as_its_clock_steps_back_is_valid_at_its_records_time`.
