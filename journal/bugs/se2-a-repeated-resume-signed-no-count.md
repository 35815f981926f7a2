# A repeated `resume` did not sign the number of nodes

Bug: SE2

Found by: the independent test of the operator's tools at `8c198bde`.

**How it showed.** Three nodes grew to six, and the three were restored. `resume` timed out after giving the word, and its repeat exited with 0. A phone that knew of six nodes could not send the next day. This was what remained of [HC3](hc3-a-restore-from-before-growth.md).

**Cause.** The command signed the count only if that very run had given the word.

**Fix.** It signs whenever the folder has the authority's key, as the guide says.

**Cost.** One more entry in shard 0 for each `resume` of a running cluster.

**Test.** `a_resume_that_did_not_give_the_word_still_signs_the_number_of_nodes`.
