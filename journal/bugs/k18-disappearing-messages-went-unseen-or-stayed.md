# Disappearing messages went unseen, or stayed

Bug: K18
Status: open
Found by: the independent test of leads at `414cbc76`

After Ctrl-C, printed messages outlasted their lifetime. Offline, a clock 31 days fast erased unshown ones. A pager that is quit early loses those that it did not show.

**Cause.** Timers started after each page of 500. A device trusted its own clock once no relay had answered for 4 s. Writing to a pipe counts as showing.

**Fix.** `read`, `search` and `chat` start each timer as its line is printed, and nothing unshown is erased before a relay's greeting.

The pager's case is open. A pager reads its pipe ahead of what it shows, so to the command it looks just like a script that has used every line. Starting no timer on a pipe would keep, for 30 days, what every script and `| cat` has shown, which `a_message_that_is_printed_before_its_pipe_closes_begins_to_disappear` forbids.

**Cost.** One transaction for each disappearing message that is printed. A device that never reaches a relay again keeps its unshown ones until they are shown.

**Test.** `a_message_that_is_printed_before_a_kill_begins_to_disappear` and `a_fast_clock_erases_nothing_unshown_while_no_relay_answers`. `a_message_that_a_pager_never_shows_is_kept` is expected to fail.
