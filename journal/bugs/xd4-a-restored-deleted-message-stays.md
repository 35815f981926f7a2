# A deleted message that a backup brought back stayed

Bug: XD4

Found by: the independent test of the clients at `598afa08`.

**How it showed.** Another of her devices had read the deletion. The words stayed if that device had left the group, or had lost the message to its limit, or if the restored phone had linked a laptop first.

**Cause.** The answer was made from what was left of messages, and only for open groups. What an import changed was passed on to nobody.

**Fix.** Every device answers from its ledger, for any group, and passes on each deletion that is news. See [the decision](../decisions/every-deletion-is-kept.md).

**Tests.** `a_deletion_follows_its_message_to_a_phone_that_was_linked_meanwhile`, `a_phone_answers_for_a_group_that_it_has_left_and_erased`, `deletions_outlast_the_storage_limit` on both stores, and `audit/bugs/run.py BIN XD4`.
