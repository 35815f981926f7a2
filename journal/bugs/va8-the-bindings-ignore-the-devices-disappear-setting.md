# The bindings ignored the device's `disappear` setting

Bug: VA8

Found by: the independent test of the clients at `414cbc76`.

**Cause.** They took no lifetime for a lifetime of 0.

**Fix.** `Client::send_draft` gives such a message the group's setting. It reads that in the call that queues the message, as a call of its own could have changed the order of sends that run together.

**Test.** `test_a_message_takes_the_lifetime_that_the_command_line_has_set`.
