# After a rollback, a person's devices keep different block lists

Bug: B2

Found by: the independent test of upgrades at `414cbc76`.

Open: After a rollback, a person's devices keep different block lists, and a new block can be erased.

**How it showed.** After a rollback, a block that is confirmed afterwards misses a device, and is then erased.

**Not reached.** No fix has been tried.

**Test.** [`b2_blocks_after_a_rollback.py`](../../audit/bugs/upgrade/b2_blocks_after_a_rollback.py), expected to fail.
