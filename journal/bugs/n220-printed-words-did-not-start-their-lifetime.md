# Disappearing words were shown without starting their lifetime

Bug: N220

Found by: [an independent trial](../runs/reading-and-lists-were-tried-as-a-user.md).

**How it showed.** A message with a lifetime of a second was printed again two seconds after it was first printed, and would have stayed for 30 days. That took only `read -n1` when its edit was the last line,
or `read --new | head -1` with more than a pipeful unread. In the web app, a reply quoted the words of a message that had not been on the screen.

**Cause.** [Timers](../decisions/lifetimes-start-when-shown.md) were started by position, once a whole page had been printed. An edit and a reply have other positions, and a closed pipe ended the command within the page.

**Fix.** Whatever shows the words starts the timer, or else shows none. `read` starts it for an edit's message, and for the lines that it wrote before a failure. A quotation of an unshown message says "A disappearing message", as the list of groups does.
Starting the timer from a quotation would erase a long message of which 140 characters had been seen.

**What is left.** A line counts as printed once it is in the pipe, although `head` may discard it. A `read` that is killed within a page starts that page's timers only when it is printed again. A transaction for each line would close that, at a sync for each.

**Tests.** `an_edit_that_is_printed_without_its_message_starts_the_lifetime`, `a_message_that_is_printed_before_its_pipe_closes_begins_to_disappear` and `a_quotation_has_no_words_of_a_message_whose_lifetime_has_not_started`.
