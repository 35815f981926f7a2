# One unfinished row stopped a whole roster

Bug: U11

Found by: the independent test of the public interfaces at `414cbc76`.

A row with no handle yet, or two spellings of one person's name, ended the command with exit code 2.

**Cause.** The parser had only errors of the whole file.

**Fix.** Those two say nothing against the other rows, so they are the row's problem. What may have shifted or hidden other cells still refuses the file. The test of refused files no longer has the two names, which moved to the new test.

**Test.** `an_unfinished_row_is_a_problem_of_its_own`.
