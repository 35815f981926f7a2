# One damaged entry can undo an edit

Bug: WA2

Found by: the independent test of the fixes to storage and the web app.

Open: One damaged entry can undo an edit, or discard a later one, in silence.

**How it showed.** A mended index gets lifetimes wrong, and a damaged edit brings back the words that it replaced.

**Not reached.** No fix has been tried.

**Test.** [`wa1_wa2_a_mended_index.py`](../../audit/bugs/storage/wa1_wa2_a_mended_index.py), expected to fail.
