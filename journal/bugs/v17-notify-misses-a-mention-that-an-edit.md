# `notify` misses a mention that an edit adds

Bug: V17

Found by: the independent test of devices at `414cbc76`.

Open: `notify` misses a mention that an edit adds.

**How it showed.** `notify` misses a mention that an edit has added. V18: `read -n` marks as read what it has left out.

**Not reached.** No fix has been tried.

**Test.** [`v17_v18_what_counts_as_read.py`](../../audit/bugs/device/v17_v18_what_counts_as_read.py), expected to fail.
