# A push that its service keeps only briefly silences a group

Bug: O7

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: A push that its service keeps only briefly silences a group.

**How it showed.** Real relays against a stand-in push service on loopback.

**Not reached.** No fix has been tried.

**Test.** [`o5_o6_o7_push_answers.py`](../../audit/bugs/outside/o5_o6_o7_push_answers.py), expected to fail.
