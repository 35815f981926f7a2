# One `leave` prints three failures

Bug: YP5

Found by: [trying to break direct conversations](../runs/trying-to-break-direct-conversations.md).

Open: On a device that awaits its seat in a direct conversation, a `leave` that has worked is reported as failed.

**How it shows.** A linked device that awaits its seat has queued one message, and runs `leave`. Once another device has ended the conversation, it reports the message, and two changes, as failed.
The same run saw a conversation that had ended since a home's backup listed with no name after that was put back. That has not been shown again.

**Cause.** The start's own addition of the other person is reported like a change that the user asked for. The leave is refused with the start, although it is what ended the conversation.

**Test.** `audit/bugs/device/yp5_one_leave_prints_three_failures.py`, expected to fail.
