# A second column headed `nightHandle` was ignored

Bug: DD9

Found by: the independent test of the fixes at `e6414bd8`.

**Cause.** CD6's fix split a heading into words only at what is not a letter.

**Fix.** A capital after a small letter begins a word too, so such a list is refused. So is one with a word that ends in "handle", as `nighthandle` still got through at `2cdb0b93`.

**Test.** A case among the refused lists in `people_list.rs`.

The same report has that the bindings' `set_bookmark` blames the database for a number of 2^63 or more. That wording is unchanged.
