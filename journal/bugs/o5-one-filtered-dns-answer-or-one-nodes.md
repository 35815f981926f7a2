# One filtered DNS answer

Bug: O5, F10

Found by: the independent test of what lies outside the product at `414cbc76`.

Open: One filtered DNS answer, or one node's setting, ends a subscription.

**How it showed.** Real relays against a stand-in push service on loopback.

**Not reached.** No fix has been tried.

**Test.** [`o5_o6_o7_push_answers.py`](../../audit/bugs/outside/o5_o6_o7_push_answers.py), expected to fail.
