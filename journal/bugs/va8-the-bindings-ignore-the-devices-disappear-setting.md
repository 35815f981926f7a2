# The bindings ignored the device's `disappear` setting

Bug: VA8

Found by: the independent test of the clients at `414cbc76`.

**Cause.** They took no lifetime for a lifetime of 0.

**Fix.** `Client::send_draft` gives such a message the group's setting. It reads that in the call that queues the message, as a call of its own could have changed the order of sends that run together.

**Test.** That a message takes the lifetime that the command line has set, in [`test_bindings.py`](../../crates/ffi/tests/test_bindings.py).
