# A list was refused for a comma in a cell's second line

Bug: FB6

Found by: the independent test of the fixes at `5cf4e5b8`.

An address whose second line was `Hull, UK` was taken for a row that a stray quotation mark had swallowed. O1's fix caused this.

**Cause.** Every delimiter in a later line counted as the end of a cell.

**Fix.** A comma or semicolon before a space does not. A cell is quoted only if its mark follows the delimiter at once, so that row's writer puts no space there.

**Cost.** `Hull,UK` is still refused, as nothing tells it from a row. Two stray marks that happen to be well formed, around rows that alone have spaces after their commas, are read as RFC 4180 says.

**Test.** `a_list_reads_the_same_however_it_was_saved`.
