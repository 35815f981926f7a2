# The `send` of a member who had just been removed gave no advice

Bug: N671

Found by: the checks of the unreleased work at `4b984d6`.

**Cause.** The advice came only if the device knew of its removal before it queued the message.

**Fix.** A message that fails for that reason afterwards has the same advice.

**Test.** `a_sender_who_has_just_been_removed_is_told_what_to_do`.
