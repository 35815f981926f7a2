# Disappearing messages went unseen, or stayed

Bug: K18

Found by: the independent test of leads at `414cbc76`

After Ctrl-C, printed messages outlasted their lifetime. Offline, a clock 31 days fast erased unshown ones. A pager that was quit early lost those that it had not shown.

**Cause.** Timers started after each page of 500. A device trusted its own clock once no relay had answered for 4 s. Writing to a pipe counted as showing.

**Fix.** `read`, `search` and `chat` start each timer as its line is printed, and nothing unshown is erased before a relay's greeting.

A pager reads its pipe ahead of what it shows, so no command can tell what it has shown. Starting no timer would keep for 30 days what it did show. So when a person at a terminal sends plain output elsewhere, the words of an unshown message are left out, and it stays unread.
With no terminal in sight the reader may be a script, which needs the words, or a pager beyond `ssh`. The words are printed and the lifetime starts, but the message leaves a gap when it goes. `--json` is a program's word that it has taken the message.

**Cost.** One transaction for each disappearing message that is printed. A device that never reaches a relay again keeps its unshown ones until they are shown. `read | grep` at a terminal finds no unshown disappearing message.

**Test.** `a_message_that_is_printed_before_a_kill_begins_to_disappear`, `a_fast_clock_erases_nothing_unshown_while_no_relay_answers`, `a_message_that_a_pager_never_shows_is_kept` and `a_message_that_went_to_a_pipe_with_no_terminal_in_sight_leaves_a_gap`.
