# Some Korean and Japanese links are cut short

Bug: VA9

Found by: the independent test of the clients at `414cbc76`.

Open: Some Korean and Japanese links are cut short.

**How it showed.** The web app's warning of a location, its links, and a file that has gone since it was attached.

**Not reached.** No fix has been tried.

**Test.** [`va5_va9_va10_web_files_and_links.py`](../../audit/bugs/clients/va5_va9_va10_web_files_and_links.py), expected to fail.
