# A `decline` erases the restored history of a group in which the device has no seat, if somebody adds it again

Bug: ZD1

Found by: the independent test of [the rules of earlier history](../decisions/history-carries-all-that-is-shown.md), before any release had them.

**How it showed.** A new phone had a group's history from a backup. She was added there again and declined, and that history went with the request.

**Cause.** A decline erased all that came after the device's last seat, and this device had had none.

**Fix.** It spares earlier history, unless all of that is known to be of the request. The conversation is then listed again as one with no seat.

**Tests.** `a_decline_erases_the_request_and_no_earlier_history` on both stores, and `audit/bugs/run.py BIN ZD1`.
