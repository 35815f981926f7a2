# Repeating a roster brings back people whom an admin has removed

Bug: K7

Found by: the review of the project's own records at `414cbc76`.

Open: Repeating a roster brings back people whom an admin has removed.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** None yet.
