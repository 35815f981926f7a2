# `@ben- come` mentioned nobody

Bug: LE2

Found by: the independent test of the clients at `5af2dfa2`, by reading.

**Cause.** A hyphen counted as part of a longer handle, even with nothing after it.

**Fix.** Like a full stop, it does so only if the word goes on.

**Test.** `a_mention_needs_neither_the_case_nor_spaces`.
