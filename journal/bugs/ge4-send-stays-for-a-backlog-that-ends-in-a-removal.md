# `send` stays for a backlog that ends in the device's removal

Bug: GE4

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

**How it showed.** It took 27 s and 4.8 MB, against 6 s and 1 MB with no removal. It is a remnant of [VB5](vb5-the-guide-says-that-send-waits-for.md).

**Cause.** A command stays for any group whose keys cannot follow its commits, as that calls for a rejoin. No keys follow the commit that removes their device.

**Fix.** The lookahead notes that it ended at the device's removal. Unless a later seat is on offer, the backlog is then left under a hold like any other.

**Tests.** `a_backlog_that_ends_in_the_devices_removal_calls_for_no_rejoin`, and [`ge4_send_stays_for_a_backlog_that_ends_in_a_removal.py`](../../audit/bugs/signal/ge4_send_stays_for_a_backlog_that_ends_in_a_removal.py).
