# A second column headed `nightHandle` was ignored

Bug: DD9

Found by: the independent test of the fixes at `e6414bd8`.

**Cause.** CD6's fix split a heading into words only at what is not a letter.

**Fix.** A capital after a small letter begins a word too, so such a list is refused.

**Test.** A case among the refused lists in `people_list.rs`.
