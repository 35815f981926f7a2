# A message that waited as `blocked` held up a link

Bug: VP9

Found by: the independent test of the fix of [XD18](xd18-a-block-leaves-some-conversations-open.md), which caused it.

**How it showed.** While a direct message waited as `blocked`, its sender's `devices share` did not finish.

**Cause.** An addition waits for the messages that were queued before it, so that newcomers do not read those.

**Fix.** It does not wait for a blocked one. Only the two people's own devices can be added there, and the message is for them all.

**Test.** `a_message_that_waits_as_blocked_keeps_no_new_device_of_its_sender_out`, and `audit/bugs/device/vp9_a_blocked_message_holds_up_a_link.py`.
