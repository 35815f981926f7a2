# A queued or restored `unblock` undoes a later `block`

Bug: J4, U3, B6, F5

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A queued or restored `unblock` undoes a later `block`.

**How it showed.** An unblock that was queued on one device silently undoes a later, confirmed block from another.

**Not reached.** No fix has been tried.

**Test.** [`j4_queued_unblock_undoes_later_block.py`](../../audit/bugs/record/j4_queued_unblock_undoes_later_block.py) and [`b6_restored_phone_unblocks_again.py`](../../audit/bugs/upgrade/b6_restored_phone_unblocks_again.py) and [`21`](../../crates/client/tests/stores/21) and [`install.spec.ts`](../../web/tests/install.spec.ts), expected to fail.
