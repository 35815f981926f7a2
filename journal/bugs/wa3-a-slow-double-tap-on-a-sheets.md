# A slow double tap on a sheet's last row sends the draft beneath it

Bug: WA3

Found by: the independent test of the fixes to storage and the web app.

Open: A slow double tap on a sheet's last row sends the draft beneath it.

**How it showed.** The second half of a double tap on a sheet sends the draft beneath it.

**Not reached.** No fix has been tried.

**Test.** [`wa3_a_double_tap_on_a_sheet_sends_the_draft.py`](../../audit/bugs/storage/wa3_a_double_tap_on_a_sheet_sends_the_draft.py), expected to fail.
