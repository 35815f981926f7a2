# An edit that was sent into a dead link beats a later one

Bug: DC5

Found by: the independent test of the fixes at `c8a84c5a`.

Open: An edit that was sent as a link died can win over a later one from another device.

**How it showed.** A phone posted an edit as its signal went. A later edit was queued on a laptop. The phone connected first, and the laptop's edit failed.

**Cause,** by reading. VC5's `date_changes` skips what may have been sent, so that edit counts as made when it is logged.

**Not reached.** No fix has been tried.

**Test.** [`dc5_an_edit_sent_into_a_dead_link_wins.py`](../../audit/bugs/carrying/dc5_an_edit_sent_into_a_dead_link_wins.py), expected to fail.
