# A second operator's folder misses a `move`

Bug: S16

Found by: the independent test of the operator's tools at `414cbc76`.

Open: A second operator's folder misses a `move`, and makes invitations to the old addresses.

**How it showed.** A second operator's folder never takes up a `move` while the old admin address answers, and its invitations are dead.

**Not reached.** No fix has been tried.

**Test.** [`s16_a_copy_invites_to_old_addresses.py`](../../audit/bugs/operator/s16_a_copy_invites_to_old_addresses.py), expected to fail.
