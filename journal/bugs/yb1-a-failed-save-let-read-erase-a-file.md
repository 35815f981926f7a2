# A failed `save` let `read` erase a file

Bug: YB1

Found by: the independent check of a record of requests at `598afa08`.

**How it showed.** `save` of a disappearing file exited with 1, as its name was taken. The next `read` started the file's lifetime, and it went with no gap.

**Cause.** `save` keeps a copy before it writes, and moving the read mark started the lifetime of every file that had a copy.

**Fix.** The command line's read mark [starts nothing](../decisions/shown-is-not-read.md), and only a `save` that has written the file does.

**Test.** `a_file_that_could_not_be_saved_outlasts_a_later_read`.
