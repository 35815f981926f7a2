# A new colleague is taken for a stranger

Bug: F23

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: A new colleague is taken for a stranger.

**How it showed.** F23 (Q178; docs/cli.md, "Requests"): whether an adder is a contact is judged before the device has read who is in its groups.

**Not reached.** No fix has been tried.

**Test.** [`f23_a_new_colleague_is_a_stranger.py`](../../audit/bugs/leads/f23_a_new_colleague_is_a_stranger.py), expected to fail.
