# Somebody whose leave an operator's revocation overrode is seated again, unasked

Bug: K5

Found by: the review of the project's own records at `414cbc76`.

Open: Somebody whose leave an operator's revocation overrode is seated again, unasked.

**How it showed.** A leave or a removal halts a group, several turns fail, and the operator revokes the target. Then the target's new phone enrols. In `honest`, turns fail because members are frozen. In `hostile`, a member's commit leaves out the Removal. She runs the ordinary program, behind a proxy that takes it out of her own Turns.

**Not reached.** No fix has been tried.

**Test.** [`k5_a_place_outlasts_a_leave.py`](../../audit/bugs/leads/k5_a_place_outlasts_a_leave.py), expected to fail.
