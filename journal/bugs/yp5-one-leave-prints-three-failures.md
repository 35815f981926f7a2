# One `leave` printed three failures

Bug: YP5

Found by: [trying to break direct conversations](../runs/trying-to-break-direct-conversations.md).

**How it showed.** A linked device that awaited its seat had queued one message, and ran `leave`. Once another device had ended the conversation, it reported the message, and two changes, as failed.

**Cause.** The start was reported like a change that the user had asked for. The leave was refused with it, although it was what ended the conversation.

**Fix.** A leave that finds the device out of a direct conversation had nothing to do, and a refused start is not reported beside its message.

**What is left.** The same run saw a conversation that had ended since a home's backup listed with no name after that was put back. That has not been shown again.

**Test.** `audit/bugs/device/yp5_one_leave_prints_three_failures.py`.
