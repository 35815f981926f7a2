# A stopped backup left a hidden file

Bug: XU11

Found by: the independent test of the guides' commands at `598afa08`.

**How it showed.** Each `admin backup` that SIGTERM or Ctrl-C ended left a `.tmpXXXXXX`. An `export` that was killed left its plain text.

**Cause.** The draft had a name, and only a destructor deleted it.

**Fix.** The [one routine](../decisions/one-routine-writes-a-whole-file.md) gives a draft no name until it is whole. Where the file system cannot do that, a later draft deletes what a killed one has left.

**Test.** `a_backup_that_is_killed_leaves_nothing`, and `a_named_draft_is_deleted_by_a_later_one_only_once_its_writer_has_gone`.
