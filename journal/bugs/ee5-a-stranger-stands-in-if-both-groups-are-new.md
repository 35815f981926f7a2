# A name picked a stranger's group

Bug: EE5

Found by: the independent test of the last fixes at `95ca3a0f`.

If two groups of one name added her while her phone was lost, and only a stranger's had yet seated her new phone, a command that gave that name picked the stranger's. With no phone lost, a stranger could get the same by using the name first.

**Cause.** A name could pick a request unless the device had a sign of a rival. Six fixes (VD1, DD1, ED1, VE3, DE1 and EE1) each added a sign, but a group that has yet to add her leaves none.

**Fix.** A name never picks a request or an inherited group for a command that discloses anything. A terminal names the adder and asks.

**`accept` is the exception.** It was first built to need an id too. That would have broken every released script that runs `accept NAME`, and accepting a request by its name is the user's own choice. So in a script it keeps the old test, that the device waits for no other group's seat or name, and it has `--from` for certainty.

**What is left.** A contact's group needs no accepting, so a contact can still use a name first. The guide says so.

**Tests.** `a_name_alone_picks_no_request_but_to_read_or_answer_it`, `a_name_picks_no_group_that_a_new_phone_has_only_inherited` and `a_terminal_is_asked_before_a_name_picks_a_request`.
