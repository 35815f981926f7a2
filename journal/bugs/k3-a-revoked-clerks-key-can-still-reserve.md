# A revoked clerk's key can still reserve the place of somebody outside its scope

Bug: K3

Found by: the review of the project's own records at `414cbc76`.

Open: A revoked clerk's key can still reserve the place of somebody outside its scope.

**How it showed.** Honest relays take a Reservation that a revoked clerk's key signs for an account outside its scope. The hostile member runs the ordinary program, and edits a queued addition in her own store. It needs Python's `cryptography`.

**Not reached.** No fix has been tried.

**Test.** [`k3_revoked_clerk_reserves_a_place.py`](../../audit/bugs/leads/k3_revoked_clerk_reserves_a_place.py), expected to fail.
