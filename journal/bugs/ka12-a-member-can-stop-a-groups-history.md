# Any member could stop a group's history

Bug: KA12

Found by: the review of the journal's known limits at `598afa08`.

**How it showed.** After 16,384 amendments of records that held nothing, a new phone took no history for that group.

**Cause.** They were kept in one value that was rewritten whole, so it had a bound, and forgetting any could have brought a message back.

**Fix.** They are kept in pages, and a full page drops only what its heaviest authors sent. See [the decision](../decisions/every-deletion-is-kept.md).

**Tests.** `a_flood_of_empty_amendments_keeps_nothing_out` on both stores, and `a_full_page_forgets_those_who_filled_it_and_nobody_else`.
