# The web app cannot send a file whose original has been deleted, until it is reloaded

Bug: VA10

Found by: the independent test of the clients at `414cbc76`.

Open: The web app cannot send a file whose original has been deleted, until it is reloaded.

**How it showed.** The web app's warning of a location, its links, and a file that has gone since it was attached.

**Not reached.** No fix has been tried.

**Test.** [`va5_va9_va10_web_files_and_links.py`](../../audit/bugs/clients/va5_va9_va10_web_files_and_links.py), expected to fail.
