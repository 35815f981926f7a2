# No push comes for a contact's or a roster's group

Bug: F1

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: No push comes for a contact's or a roster's group, nor for any after a recovery.

**How it showed.** No push comes for a group that a contact or a clerk added you to, nor for any group of a new phone. It needs Python's Playwright and Chromium. HAWSER_WEB is the built web app, by default web/dist.

**Not reached.** No fix has been tried.

**Test.** [`f1_no_push_in_implied_groups.py`](../../audit/bugs/leads/f1_no_push_in_implied_groups.py), expected to fail.
