# A starting relay did not treat truncated fragments or a damaged log as damage

Bug: C6

Found by: the independent test of the core at `414cbc76`.

**How it showed.** A relay started with a tenth of its fragments cut short, or with a damaged log. It read back only a sample, and was ready with a flipped bit in place. No metric counted the cut files.

**Cause.** A file of the wrong length was only noted as lacking, and the archive was never told of the log.

**Fix.** Such a file counts as damaged. The whole archive is also read at a start for as long as a log that was set aside is there.

**Cost.** Each such start is longer, until the operator deletes `log/damaged`.

**Test.** `a_disk_with_a_cut_fragment_or_a_damaged_log_is_read_in_full`.
