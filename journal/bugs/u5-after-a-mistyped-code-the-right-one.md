# After a mistyped code, the right one no longer worked in that home

Bug: U5

Found by: the independent test of the public interfaces at `414cbc76`.

Both attempts exited with 5, and blamed another server or a proxy.

**Cause.** A code had no checksum. The first attempt stored its damaged root certificate, and the second was taken for the same invitation by its key.

**Fix.** A code begins with a checksum, in a field that earlier releases pass over. Their codes have none, so a device that has never been let in is also made anew if the next code for its invitation has another root, or none of its relays.

**Cost.** A code is seven characters longer.

**Tests.** `a_code_with_a_wrong_character_is_never_read_as_another` and `the_right_code_enrols_after_a_mistyped_one_even_if_it_is_pasted_in_lines`.
