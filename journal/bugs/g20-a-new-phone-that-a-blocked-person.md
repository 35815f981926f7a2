# A new phone that a blocked person seats late leaves its owner's own group

Bug: G20

Found by: the independent test of membership at `414cbc76`.

Open: A new phone that a blocked person seats late leaves its owner's own group.

**How it showed.** A new phone that is seated over 30 days after it enrolled, by a member whom its owner has blocked, leaves the group.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`g20_late_seat_is_declined.py`](../../audit/bugs/membership/g20_late_seat_is_declined.py), expected to fail.
