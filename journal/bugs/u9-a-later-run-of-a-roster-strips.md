# A later run of a roster strips the links from its invitations

Bug: U9

Found by: the independent test of the public interfaces at `414cbc76`.

Open: A later run of a roster strips the links from its invitations.

**How it showed.** A later run of a roster strips the links from the file of invitations, and --app does not add them.

**Not reached.** No fix has been tried.

**Test.** [`u9_roster_loses_its_links.py`](../../audit/bugs/public/u9_roster_loses_its_links.py), expected to fail.
