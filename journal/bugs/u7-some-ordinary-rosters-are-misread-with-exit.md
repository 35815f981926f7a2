# Ordinary rosters were misread in silence

Bug: U7

Found by: the independent test of the public interfaces at `414cbc76`.

A second group under no heading was dropped, `, "Night shift; Quay 4"` made groups with quotation marks in their names, and a second row of headings or a title was invited as a person.

**Cause.** Empty headings counted as columns, cells were trimmed only after their quotation marks had been read, and only the first row of headings was looked for.

**Fix.** Each is refused with its row and its cause. A column with no heading between others is named as unread. Lists of people share the rules for second headings and for cells beyond the last heading.

**Cost.** A roster of one column cannot have a person called Handle.

**Test.** `a_roster_that_could_be_misread_says_so`.
