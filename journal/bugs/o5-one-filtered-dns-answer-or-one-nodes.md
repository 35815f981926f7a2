# One filtered DNS answer

Bug: O5, F10

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Real relays against a stand-in push service on loopback.

**Cause.** An endpoint that one node's settings or resolver forbade counted as unusable for good, which dropped the subscription.

**Fix.** [A push stays due](../decisions/a-push-stays-due.md): the dial is refused as before, and tried again. `HawserPushesFailing` counts these tries.

**Test.** `a_push_that_a_nodes_settings_forbid_is_sent_once_they_are_mended`.
