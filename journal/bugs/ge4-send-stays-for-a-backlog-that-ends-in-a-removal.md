# `send` stays for a backlog that ends in the device's removal

Bug: GE4

Found by: the independent test of the fixes to keys and seats at `ea4ca490`.

Open: Once its message is saved, `send` stays for another group's backlog that is over an hour old and ends in your removal, unless `--timeout` ends that.

**How it showed.** It took 27 s and 4.8 MB, against 6 s and 1 MB with no removal. It is a remnant of [VB5](vb5-the-guide-says-that-send-waits-for.md).

**Not reached.** The cause was not traced. Probably the device cannot show from the commits alone that it need not rejoin.

**Test.** [`vb5_ge4_send_stays_for_a_backlog_that_ends_in_a_removal.py`](../../audit/bugs/signal/vb5_ge4_send_stays_for_a_backlog_that_ends_in_a_removal.py), expected to fail.
