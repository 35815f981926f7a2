# Words that began with `-h` exited with 0, and were not sent

Bug: VA3

Found by: the independent test of the clients at `414cbc76`.

`hawser send quay "-hatch 3 is open"` printed the help.

**Cause.** clap took the words for `-h`, and a request for help succeeds.

**Fix.** It is a wrong command, with exit code 2, if an argument only begins with `-h`, or if `-h` or `--help` follows the group in a command that takes words. The message says to put `--` first.

**Test.** `words_that_look_like_a_request_for_help_do_not_pass_for_sent`.
