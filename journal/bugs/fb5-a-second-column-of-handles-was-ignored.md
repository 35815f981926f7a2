# `remove --from` ignored a second column of handles

Bug: FB5

Found by: the independent test of the fixes at `5cf4e5b8`.

Under `Handle,Shift,Handle,Shift`, only the first column's people were removed, with exit code 0.

**Cause.** The first such heading was taken.

**Fix.** A list or roster with two is refused, with the row.

**Test.** `a_list_that_could_be_misread_is_refused_with_its_row`.
