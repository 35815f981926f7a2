# Two handles could be drawn alike, or differ only in case

Bug: A23

Found by: the independent review of `48cb672` (keys).

**How it showed.** An Arabic name with a digit after it, and the same with the digit before it, were two handles that are drawn the same.
`Вера` and `вера` were two handles too, as were the two cases of 39 capitals.

**Cause.** The skeleton ignored the order in which a line is drawn. It also folds look-alikes before case, and the two cases of a letter
may look like different things: `В` like `B`, and `в` like `ʙ`.

**Fix.** A handle with a right-to-left character must meet the Bidi Rule of RFC 5893, and must not consist only of look-alikes of other
scripts' letters. Its numbers enter the skeleton in the order in which they are drawn. A number in it may have no mark and no separator inside it: the first
version of this fix took `1.0` for two numbers, and it is drawn as one. A table joins the skeletons of a letter's two
cases where that joins no two Latin letters.

One skeleton cannot do both jobs for about twenty other letters. `Ν` looks like `N` and `ν` like `v`, so joining the two cases would
make `Ana` and `Ava` one handle. `Г` would likewise join `r` and `y`. So a handle must have the same skeleton as its title case, in which each word has one
capital and then small letters. All cases of a handle have one title case, so those that are allowed have one skeleton. A second index of handles would have refused
no spelling, but a handle's shard follows from its one skeleton.

**Cost.** `Νίκος`, `Галина` and `Ольга` can be handles, and `νίκος`, `галина` and `ОЛЬГА` cannot. The refusal says how to write them.
Handles that mix directions are refused, and so are right-to-left ones with such numbers. Some skeletons change, and with them the shard of such an account, so accounts from before
this change cannot be kept. A search for a right-to-left prefix that ends inside a number misses.

**Tests.** `handles_that_are_drawn_in_the_same_order_have_one_skeleton`, `a_right_to_left_handle_is_told_from_those_that_it_is_drawn_like`,
`a_number_with_a_separator_or_a_mark_copies_no_right_to_left_handle` and `most_greek_and_cyrillic_handles_have_one_skeleton_in_either_case`.
Case is shown by `a_handle_and_the_same_in_small_letters_have_one_skeleton`, `no_letter_makes_two_handles_by_its_case_alone`, which tries every letter, and
`a_name_with_a_letter_that_cannot_be_folded_is_taken_as_it_is_usually_written`.

**Checked independently.** Every small letter of the Basic Multilingual Plane was tried at the start of a word and inside one. The rule on case also refuses some polytonic Greek letters with an iota subscript, such as `ᾳ`, which is a further cost.
