# The storage limit dropped a deletion

Bug: RP3

Found by: the review of the rules for a person's data at `598afa08`.

**How it showed.** The old phone had applied a deletion, and its limit then took what was left of that message. A restore on a new phone kept the words.

**Cause.** A deletion was kept only as its message's remains.

**Fix.** It is in the ledger too, which the limit spares. See [the decision](../decisions/every-deletion-is-kept.md).

**Tests.** `deletions_outlast_the_storage_limit` on both stores, and `audit/bugs/run.py BIN RP3`.
