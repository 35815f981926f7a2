# A storage limit deletes the last copy of a newer file before older messages

Bug: WA4

Found by: the independent test of the fixes to storage and the web app.

Open: A storage limit deletes the last copy of a newer file before older messages, and shows no gap.

**How it showed.** The limit drops the last copy of a newer file, and keeps older messages. No gap says so.

**Not reached.** No fix has been tried.

**Test.** [`wa4_the_limit_drops_the_last_copy.py`](../../audit/bugs/storage/wa4_the_limit_drops_the_last_copy.py), expected to fail.
