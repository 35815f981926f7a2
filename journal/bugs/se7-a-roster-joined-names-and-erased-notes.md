# A roster joined two groups' names, and erased the clerk's notes

Bug: SE7

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** Under `groups`, an Arabic comma or semicolon, U+2028 or a vertical tab parted nothing, so one group got both names. A column that the clerk had added to the file of invitations was erased by the next run that invited anybody.

**Cause.** The list of separators lacked those. The file is written afresh from its codes.

**Fix.** The list has them, and Unicode's other line breaks. A run that must rewrite the file stops if it has a heading of the clerk's own, and says to move that column. Notes under no heading are not noticed.

**Cost.** A group whose name has one of those marks must be named under `group`.

**Tests.** `arabic_commas_and_any_line_break_part_groups`, `a_column_that_the_clerk_has_added_is_not_erased`.
