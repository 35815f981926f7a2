# A repeat after a new seat delivered a sender's lines out of order

Bug: VC3

Found by: the independent test of the clients at `e8b29c23`.

**How it showed.** Ben was removed and added again unawares, and piped 600 lines to `send --once`. It exited with 3. After his repeat, Ana had lines 256 to 599, and then 0 to 255.

**Cause.** The first batch failed with the old seat, while the command queued later ones in the new.

**Fix.** The library carries what is queued into the next seat, as for [JB2](jb2-somebody-who-was-removed-and-added-again.md), so no batch fails.

**Test.** `many_lines_keep_their_order_across_a_removal_and_an_addition`.
