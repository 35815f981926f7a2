# One damaged entry undid an edit in silence

Bug: WA2

Found by: the independent test of the fixes to storage and the web app.

`search` gave the words from before a damaged edit, as unedited. A sound edit of a damaged message was erased with no gap.

**Cause.** A damaged entry made the store throw away a sound index, which was all that knew what the entry had been.

**Fix.** A damaged entry keeps its slot, also through a rebuild. A message whose last edit is damaged reads as unreadable, an edit of a damaged message leaves a gap, and `search` says when it has passed damage.

**Test.** `a_damaged_edit_brings_back_no_earlier_words_even_in_a_new_index` and `an_edit_of_a_damaged_message_leaves_a_gap`.
