# Blocking somebody can leave a group that you share with them

Bug: J1, B5, WP1

Found by: the independent test of the record against every promise at `414cbc76`.

Open: Blocking somebody can leave a group that you share with them, and erase its messages.

**How it showed.** Blocking somebody takes the user's offline device out of a group that she shares with him, and erases its history.

**Tried.** A fix is [written but not merged](../runs/the-first-fixes-after-414cbc76.md).

**Test.** [`j1_block_costs_shared_group.py`](../../audit/bugs/record/j1_block_costs_shared_group.py) and [`b5_restored_phone_leaves_groups.py`](../../audit/bugs/upgrade/b5_restored_phone_leaves_groups.py), expected to fail.
