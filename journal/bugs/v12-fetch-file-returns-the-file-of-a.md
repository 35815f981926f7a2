# `fetch_file` returns the file of a message that has disappeared

Bug: V12

Found by: the independent test of devices at `414cbc76`.

Open: `fetch_file` returns the file of a message that has disappeared.

**How it showed.** `fetch_file` gives the file of a message that has disappeared.

**Not reached.** No fix has been tried.

**Test.** [`v12_a_file_outlasts_its_lifetime.py`](../../audit/bugs/device/v12_a_file_outlasts_its_lifetime.py), expected to fail.
