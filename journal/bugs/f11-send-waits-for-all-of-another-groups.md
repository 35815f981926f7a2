# `send` waits for all of another group's key changes

Bug: F11

Found by: the independent test of the leads from a review of the design at `414cbc76`.

Open: `send` waits for all of another group's key changes.

**How it showed.** On a link of 256 kbit/s, `send` to a group with 100 KB unread waits for all of another group's commits.

**Not reached.** No fix has been tried.

**Test.** [`f11_send_waits_for_other_commits.py`](../../audit/bugs/leads/f11_send_waits_for_other_commits.py), expected to fail.
