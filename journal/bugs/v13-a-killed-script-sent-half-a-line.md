# A killed script had half a line sent, and its repeat called the whole line saved

Bug: V13

Found by: the independent test of devices at `414cbc76`.

A script was killed while it fed 12,000 lines to `send --once`. Members got `Pay docker 3648: 12500` for `1250000`, and the repeat exited with 0.

**Cause.** A pipe ends in the same way whether its writer has finished or died, and a last line with no newline was a message. A key then matched whatever the words were.

**Fix.** With `--once`, a piped last line with no newline is refused, so the repeat sends it whole. A file's is taken, and so is a sole line of under 4,096 bytes, which one write carries whole: `printf hello | hawser send --once` still works.
A key that comes again with other words is refused, for as long as the device has the first message.

**Cost.** A script that pipes several lines to `--once` must end the last one.

**Tests.** `a_line_that_a_killed_script_cut_short_is_left_to_its_repeat` and `a_key_that_was_used_for_other_words_is_refused`.
