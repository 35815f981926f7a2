# A recovery code was refused in the forms in which people keep it

Bug: U10

Found by: the independent test of the public interfaces at `414cbc76`.

`enrol` refused one that was broken into lines, or came after a label, a blank line or a byte-order mark, or in quotation marks.

**Cause.** It read one line, which had to be the code alone.

**Fix.** The parser finds the prefix anywhere, and joins what follows until it is a whole invitation. `enrol` reads lines until then, and the web app passes them on.

**Tests.** `a_code_is_read_however_it_was_kept` and `the_right_code_enrols_after_a_mistyped_one_even_if_it_is_pasted_in_lines`.
