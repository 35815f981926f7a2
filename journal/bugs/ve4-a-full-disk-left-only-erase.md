# On a disk that was really full, the web app gave no way to delete messages

Bug: VE4

Found by: the independent test of the clients at `8c198bde`.

**How it showed.** In Chromium, "Open offline, to delete messages" led back to the same screen. With long messages it was not offered. Nothing was lost.

**Cause.** The check of the browser's fitness ran before the app let go of its reserve, and itself needs room. Also, Chromium gives another error than `QuotaExceededError` for a long value. Our test had only lowered the quota.

**Fix.** The reserve goes first, and that error counts as a lack of room.

**Test.** [`ve4_a_full_disk_leaves_only_erase.py`](../../audit/bugs/clients/ve4_a_full_disk_leaves_only_erase.py).
