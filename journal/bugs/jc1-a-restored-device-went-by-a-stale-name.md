# A restored device's first command went by a stale name

Bug: JC1

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** `send`, `add` and `leave` acted on the group that had had the name when the backup was made.

**Cause.** The device saw the rename's digest but could not read its text, and `latest_name` then gave the old one.

**Fix.** `latest_name` is empty for a name that is known to have been replaced. A command that is given the old one says so, with the group's id.

**Cost.** The group goes by its id until a member has repeated its name.

**Wrong guess.** That the look-ahead ended too soon. It was the same fault as JC4.

**Test.** `a_name_that_is_known_to_be_replaced_picks_no_group`.
