# Linking in the web app left false failures in groups

Bug: WP4

Found by: the independent test of the web app at `414cbc76`.

**How it showed.** Each chat showed "Not done: it has published none" just before the device joined.

**Cause.** Each automatic try was made, and reported, as a request of the user's.

**Fix.** [The standing order](wp2-the-web-app-says-that-linking-succeeded.md) queues no addition until the device has key packages.

**Test.** `sharing_waits_for_key_packages_and_reports_no_failure_meanwhile`. The steps have not been repeated in a browser.
