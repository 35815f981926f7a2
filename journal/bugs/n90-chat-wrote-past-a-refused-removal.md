# `hawser chat` sent a line that was typed before it had shown a refused removal

Bug: N90

Found by: not recorded.

**How it showed.** A member who may not remove pasted `/remove ana` and, on the next line, a message that was not for Ana. The removal was refused, and Ana read the message.

**Cause.** A failed removal fails the messages that it holds, and stops later ones until the user is told only if nobody was waiting for it. The chat counted as waiting, like any command, but it takes the next line before it shows what has happened.

**Fix.** The chat opens the device as the web app does. It takes no message from the failure of a removal until it has shown that.

**Cost.** None.

**Test.** `a_line_that_is_typed_before_chat_has_shown_a_refused_removal_is_not_sent`, which runs the chat on a terminal under `script`.

**Attacked independently.** Reading the fix and the code round it found nothing.
