# `admin remove` from three nodes to two can return while only one holds history

Bug: CA1

Found by: the independent test of the fixes to relays.

Open: `admin remove` from three nodes to two can return while only one holds history.

**How it showed.** `remove` from three nodes to two returns while only one holds history, so changing that one's disk loses it.

**Not reached.** No fix has been tried.

**Test.** [`ca1_remove_down_to_two_leaves_one_holder.py`](../../audit/bugs/durability/ca1_remove_down_to_two_leaves_one_holder.py), expected to fail.
