# A sender stayed paused for a queued message that had been refused

Bug: N381

Found by: a soak of the simulator on fresh seeds. Seed 63276310841523 fails P12 at `26ff0034`.

**How it showed.** A phone with hundreds of messages to send got two a second through, long after the last fault.

**Cause.** A leader said Queued, and then refused that message as it left the queue, because its small archive was behind. The phone went on waiting for the message's record. A refusal sets the repeat timer
only if that is running, and a record earlier in the same frame stops it. So the next repeat came after the whole pause, over 4 s later.

**Fix.** The refusal of a message that the leader held ends the pause.

**Test.** `the_refusal_of_a_queued_message_ends_the_pause_and_that_of_a_later_one_does_not`, which covers the window alone.
