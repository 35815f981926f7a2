# `remove --from` ignored a column headed `Handle B`

Bug: CD6

Found by: following a lead of the independent tests after `e8b29c23`.

**Cause.** FB5's fix knew a second column of handles only by a number after the word.

**Fix.** A list or roster is refused if any other heading has that word.

**Cost.** So is one with a harmless column such as `Old handle`, until that is renamed.

**Test.** `a_list_that_could_be_misread_is_refused_with_its_row`.
