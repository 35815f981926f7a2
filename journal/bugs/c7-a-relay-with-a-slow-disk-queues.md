# A relay with a slow disk queues files in memory without bound

Bug: C7

Found by: the independent test of the core at `414cbc76`.

Open: A relay with a slow disk queues files in memory without bound.

**How it showed.** A relay with a slow disk pulls fragments of files as fast as they come, and queues them in memory.

**Not reached.** No fix has been tried.

**Test.** [`c7_fragments_pile_up_in_memory.py`](../../audit/bugs/core/c7_fragments_pile_up_in_memory.py), expected to fail.
