# A list of people lost rows

Bug: O1

Found by: the independent test of what lies outside the product at `414cbc76`.

`remove --from` exited with 0 and left listed people in, if the table had been sorted with its headings, or had two stray quotation marks.

**Cause.** Rows above the headings passed for a title, and only an odd number of marks was noticed.

**Fix.** A file is refused, with the row, if a row that adjoins the headings from above could be a person's, or if a cell of several lines could hide rows. The command line says which rows it took for a title.

**Test.** The refused files among the tests in [`people_list.rs`](../../crates/chat/src/people_list.rs).
