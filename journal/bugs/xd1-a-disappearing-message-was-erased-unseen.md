# A disappearing message was erased unseen

Bug: XD1, XR1

Found by: the independent tests of the clients and of the record at `598afa08`. In a random load, 326 of 729 deliveries of a short-lived message were erased on a device that had not printed them.

**How it showed.** A sibling's mark passed the message. The next `read --new` began after it, and yet started its lifetime. It went with no gap.

**Cause.** The command line's store took a read mark as proof of showing, and caught up on all that a sibling's mark had passed.

**Fix.** `read` and `chat` start the lifetime of each message as they print it, and move the mark apart from that. A program's `Preference::Read` shows only what it newly marks, and the message that it names. A fetched file's lifetime goes by that too. See [the decision](../decisions/shown-is-not-read.md).

**Tests.** `a_lifetime_starts_only_on_the_device_that_shows_the_message`, and `audit/bugs/run.py BIN XD1 XR1`.
