# `notify` missed a mention that an edit had added

Bug: V17

Found by: the independent test of devices at `414cbc76`.

Ben read a message while `notify` was not running, and Ana then edited it to mention him.

**Cause.** The edit was left to be told of with its message, which was skipped as read.

**Fix.** An edit is told of by itself if its message has been told of or read.

**Test.** `notify_tells_of_a_mention_that_was_edited_into_a_message_which_had_been_read`.
