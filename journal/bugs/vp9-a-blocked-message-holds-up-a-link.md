# A message that waits as `blocked` holds up a link

Bug: VP9

Found by: the independent test of the fix of [XD18](xd18-a-block-leaves-some-conversations-open.md).

Open: While a direct message waits as `blocked`, its sender's `devices share` does not finish.

**Cause.** Not traced. The new device's addition there probably waits behind that message.

**Fix.** None has been tried.

**Test.** `audit/bugs/device/vp9_a_blocked_message_holds_up_a_link.py`, expected to fail.
