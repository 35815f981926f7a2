# Two handles could be drawn alike, or differ only in case

Bug: A23

Open: Handles that differ only in the case of a few letters, such as Greek Ν and ν or Cyrillic Г and г, can belong to two different people.

**How it showed.** An Arabic name with a digit after it, and the same with the digit before it, were two handles that are drawn the same.
`Вера` and `вера` were two handles too, as were the two cases of 39 capitals.

**Cause.** The skeleton ignored the order in which a line is drawn. It also folds look-alikes before case, and the two cases of a letter
may look like different things: `В` like `B`, and `в` like `ʙ`.

**Fix.** A handle with a right-to-left character must meet the Bidi Rule of RFC 5893, and must not consist only of look-alikes of other
scripts' letters. Its numbers enter the skeleton in the order in which they are drawn. A number in it may have no mark and no separator inside it: the first
version of this fix took `1.0` for two numbers, and it is drawn as one. A table joins the skeletons of a letter's two
cases where that joins no two Latin letters.

**What is left.** One skeleton cannot do both jobs for the rest. `Ν` looks like `N` and `ν` like `v`, so joining the two cases would
make `Ana` and `Ava` one handle. `Г` would likewise join `r` and `y`, and `Υ` would join `u` and `y`. Such handles do not look alike, but a person
who types the wrong case finds the other account. A second index of handles would cure it, but a handle's shard follows from its one skeleton.

**Cost.** Handles that mix directions are refused, and so are right-to-left ones with such numbers. Some skeletons change, and with them the shard of such an account, so accounts from before
this change cannot be kept. A search for a right-to-left prefix that ends inside a number misses.

**Tests.** `handles_that_are_drawn_in_the_same_order_have_one_skeleton`, `a_right_to_left_handle_is_told_from_those_that_it_is_drawn_like`,
`a_number_with_a_separator_or_a_mark_copies_no_right_to_left_handle` and `most_greek_and_cyrillic_handles_have_one_skeleton_in_either_case`. `a_handle_and_the_same_in_small_letters_have_one_skeleton` is expected
to fail, now for one of its eight names.
