# One empty disk dated all to 1970

Bug: GC8

Found by: the independent test of the fixes at `8495624a`.

**How it showed.** Just after a start with one disk emptied, `resume` refused, and said that the disks last ran in 1970.

**Cause.** SC3's fix dates an undated list by its logs, and an empty node's logs have the time zero.

**Fix.** A node with no date does not say that it waits for the operator.

**Test.** [`gc8_one_empty_disk_dates_all_to_1970.py`](../../audit/bugs/votes/gc8_one_empty_disk_dates_all_to_1970.py).
