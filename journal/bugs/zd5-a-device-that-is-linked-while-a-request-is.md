# A device that is linked while a request is paused never gets some of that group's messages

Bug: ZD5

Found by: the independent test of [the rules of earlier history](../decisions/history-carries-all-that-is-shown.md), before any release had them.

**How it showed.** She linked a laptop while a request was paused, and then accepted it. The laptop never got what lay between the group's next commit and its own seat.

**Cause.** An order for a sibling with no seat passed on only the giver's present epoch.

**Fix.** It passes on all that is read, until the sibling's seat is known.

**Test.** `audit/bugs/run.py BIN ZD5`.
