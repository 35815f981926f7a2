# A reaction was listed twice

Bug: XD7, XR10

Found by: the independent tests of the clients and of the record at `598afa08`.

**How it showed.** A new phone read a reaction before its message had come. `read` then listed that record twice.

**Cause.** The import stored it again, to attach it to the message.

**Fix.** It is stored as `reapplied`, as for a delayed message. An imported amendment that the device later reads itself becomes that too.

**Tests.** `a_reaction_that_was_read_here_is_listed_once` and `what_the_device_reads_itself_takes_over_from_an_imported_copy` on both stores, and `audit/bugs/run.py BIN XD7 XR10`.
