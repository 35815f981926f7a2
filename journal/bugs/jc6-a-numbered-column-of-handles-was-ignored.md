# A second column of handles was ignored if its heading was numbered

Bug: JC6

Found by: the independent check of the record at `e8b29c23`.

**How it showed.** Under `Handle,Shift,Handle2`, `remove --from` removed only the first column's people.

**Cause.** Only an exact repeat of the heading was refused, and spreadsheets number their repeats.

**Fix.** Digits and punctuation around the word are passed over in looking for a repeat.

**Test.** `a_list_that_could_be_misread_is_refused_with_its_row`.
