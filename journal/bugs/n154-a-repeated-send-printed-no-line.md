# A repeated `send --once` printed no line for a message that had disappeared

Bug: N154
Found by: an independent tester of the command line

**How it showed.** A repeat of `send --once KEY --disappear 1s`, after a `read` had erased the message, exited with 0 and printed nothing. With several messages, a script could no longer match lines to them.

**Cause.** Erasure left an entry with no record number, and `send` printed a line only for an entry that was still a message.

**Fix.** When a device's own message disappears, its entry keeps the record and the epoch, and a repeat prints the same line as the first time. `send` now prints a line whatever the entry is.

**Cost.** Those two numbers stay on the sender's device, sealed, beside the time that stayed already. It is a new kind of entry, which an older program cannot read.

**Test.** `a_repeated_send_has_its_line_although_the_message_has_disappeared`.

**Attacked independently** on real relays. Nothing was found.
