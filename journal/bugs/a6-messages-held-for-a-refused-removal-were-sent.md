# Messages that were held for a refused removal were sent

Bug: A6

Found by: the independent review of `48cb672` (races between requests).

**How it showed.** An admin who had been demoted while offline queued a removal and then a message. The removal was refused without a word, and the
message went to the very person.

**Cause.** The hold ended with the wish, whatever its outcome.

**Fix.** When a removal ends as refused or unknown, every message that was queued after it is withdrawn in the same batch, and ends as failed. None of them has
been encrypted. The command that finds out says so on standard error, and both apps show it in the timeline.

The refusal can also come just before a message, as when `hawser send` is the command that connects. So once a removal from an earlier run has failed, the group takes no
message (`CommandError::RemovalFailed`) until the app says that its user has been told.

**Cost.** The user must write those messages again. A blank takes each one's place in the log.

**Tests.** `the_messages_that_were_held_for_a_refused_removal_fail`, `no_message_is_taken_until_the_user_knows_that_a_removal_from_an_earlier_run_has_failed`,
and on real relays `a_message_is_not_sent_by_the_command_that_finds_a_removal_refused` and `a_queued_removal_that_is_refused_is_reported_and_its_messages_are_not_sent`.
The simulator's checker now accepts such a failure, after a removal that has failed.

**The web app, at first, still let a message through.** It took its own refusal of one message for having told the user, so the second half of a double tap on Send reached the person. And it
counted a removal as awaited for as long as the page had been open, so words that were sent just after the refusal were not stopped at all. A browser now awaits no wish (`Config::awaits_wishes`), and after any failed removal
it takes no message until the user has dismissed a banner, which costs one tap. Both tests of "nothing is sent until the user has seen the failure of a removal", in `web/tests/answers.spec.ts`, failed before that.
