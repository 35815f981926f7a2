# Calls that began in order were queued out of order

Bug: YC4

Found by: the independent test of the apps and bindings at `598afa08`.

**How it showed.** Under `asyncio.gather`, the second of three edits sometimes stood, a message passed an edit, and a `leave` passed a `delete`, which was then refused.

**Cause.** `Client::act` made three trips to the driver, to read, to plan and to queue. Other calls made one.

**Fix.** It is one command, submitted when it is first polled, like every other call that gives a ticket.

**Test.** The case for YC4 in [the bindings' tests](../../crates/ffi/tests/test_bindings.py).
