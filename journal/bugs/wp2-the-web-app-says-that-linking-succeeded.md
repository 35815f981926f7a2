# The web app said that linking had succeeded, and then gave up

Bug: WP2

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** The new phone lost its signal just after joining, and never got its groups.

**Cause.** The app forgot a link after five tries, 1.5 s apart.

**Fix.** Sharing is a standing order in the library, which is saved and waits for the new device's key packages.

**Test.** `sharing_waits_for_key_packages_and_reports_no_failure_meanwhile`. The steps have not been repeated in a browser.
