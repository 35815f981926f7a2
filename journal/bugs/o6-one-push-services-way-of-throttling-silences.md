# One push service's way of throttling silences a group

Bug: O6

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Real relays against a stand-in push service on loopback.

**Cause.** Status 406 counted as a lasting refusal, and a refused push as sent.

**Fix.** 406 is tried again as 429 is. [A push stays due](../decisions/a-push-stays-due.md) after any other refusal too.

**Test.** `an_answer_decides_whether_and_when_to_retry` and `a_push_stays_due_until_its_service_takes_it`.
