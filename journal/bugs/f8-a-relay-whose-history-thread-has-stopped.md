# A relay whose history thread has stopped stays ready

Bug: F8

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: A relay whose history thread has stopped stays ready, and strands devices.

**How it showed.** One relay's `history` thread stops. The script pauses that thread of its own child with ptrace.

**Not reached.** No fix has been tried.

**Test.** [`f8_history_thread.py`](../../audit/bugs/leads/f8_history_thread.py), expected to fail.
