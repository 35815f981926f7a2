# Rebuilding a damaged index can erase a disappearing message early

Bug: WA1

Found by: the independent test of the fixes to storage and the web app.

Open: Rebuilding a damaged index can erase a disappearing message early, or bring one back.

**How it showed.** A mended index gets lifetimes wrong, and a damaged edit brings back the words that it replaced.

**Not reached.** No fix has been tried.

**Test.** [`wa1_wa2_a_mended_index.py`](../../audit/bugs/storage/wa1_wa2_a_mended_index.py), expected to fail.
