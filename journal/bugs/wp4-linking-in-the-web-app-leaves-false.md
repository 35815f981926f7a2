# Linking in the web app leaves false failures in groups

Bug: WP4

Found by: the independent test of the web app at `414cbc76`.

Open: Linking in the web app leaves false failures in groups.

**Not reached.** No fix has been tried.

**Test.** None yet.
