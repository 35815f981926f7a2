# A clean restart on a full disk costs a relay its votes

Bug: C5

Found by: the independent test of the core at `414cbc76`.

Open: A clean restart on a full disk costs a relay its votes.

**How it showed.** A clean restart of a relay whose disk is full throws away its votes, though `kill -9` keeps them.

**Not reached.** No fix has been tried.

**Test.** [`c5_restart_on_a_full_disk.py`](../../audit/bugs/core/c5_restart_on_a_full_disk.py), expected to fail.
