# `fetch_file` returned the file of a message that had disappeared

Bug: V12

Found by: the independent test of devices at `414cbc76`.

**Cause.** The store gave a message's attachment without looking at its timer.

**Fix.** It first erases what is due in that group, as every other way of reading does.

**Test.** `a_file_is_not_to_be_had_once_its_time_is_up`.
