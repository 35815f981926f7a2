# Newcomers counted as one author

Bug: A12

Found by: the independent review of `48cb672` (devices).

**How it showed.** A member added two people by a commit that the others could not read. After the reseat, their messages were shown
under hexadecimal names, and each could edit or delete the other's.

**Cause.** A received message named only its device. The scribe looked the owner up among those that it had met, and gave every device
that it had not met the default account. The conversation then compared accounts. The same happened, with no attacker, to authors who were removed
in the very batch in which the reader joined.

**Fix.** `Received::author` carries the identity from the leaf that signed the message, so authorship no longer depends on what the scribe
remembers. The default account owns nothing, so it can neither edit nor delete. The scribe also reads the roster at a reseat, for the names in notices.

**Cost.** One certificate is decoded for each message received. No format changes.

**Tests.** `a_member_that_came_in_during_a_gap_is_named_and_only_it_can_edit_its_words`,
`authors_who_were_removed_before_the_timeline_writer_met_them_are_named_and_told_apart` and `senders_whose_accounts_are_unknown_do_not_count_as_one`.
