# A linked device did not ask about a contact's group

Bug: SP6

Found by: the independent test of the fix for [KA15](ka15-a-contact-who-uses-a-groups-name-first-gets.md).

**How it showed.** Ben added Ana to "Payroll", and she then linked a laptop. Its terminal sent to that name with no question.

**Cause.** The laptop's adder was her own phone, which was taken for her choice.

**Fix.** A terminal asks about every group that she has not accepted. If it does not know the adder, it names the members.

**Test.** `a_terminal_is_asked_before_a_name_picks_a_contacts_group_that_she_has_not_written_in`.
