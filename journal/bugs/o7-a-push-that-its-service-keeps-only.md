# A push that its service keeps only briefly silences a group

Bug: O7

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Real relays against a stand-in push service on loopback.

**Cause.** One push stood for all of a group's later messages, on the belief that its service would keep it for 28 days.

**Fix.** It stands for them only as long as the answer's `TTL` says. See [A push stays due](../decisions/a-push-stays-due.md).

**Test.** `a_push_that_its_service_keeps_only_briefly_does_not_stand_for_later_messages` and `a_push_stands_for_later_messages_only_while_its_service_keeps_it`.
