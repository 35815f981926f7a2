# One damaged snapshot and one emptied disk stop a cluster of three

Bug: F9

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: One damaged snapshot and one emptied disk stop a cluster of three.

**How it showed.** A relay with a damaged snapshot exits when a peer asks for it, just when that peer has no vote.

**Not reached.** No fix has been tried.

**Test.** [`f9_damaged_snapshot.py`](../../audit/bugs/leads/f9_damaged_snapshot.py), expected to fail.
