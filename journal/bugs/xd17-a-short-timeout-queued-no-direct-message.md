# A short timeout queued no direct message

Bug: XD17

Found by: the independent test of a person's devices at `598afa08`.

**How it showed.** Offline, `send @ben --timeout 2s` exited with 5 and queued nothing, even in an open conversation.

**Cause.** The library waits 3 s for a lookup before it goes by what the device knows, and the command gave up first.

**Fix.** When its time runs out, the command goes by what the device knows too.

**Test.** `a_short_timeout_queues_a_message_to_somebody_whom_the_device_knows`.
