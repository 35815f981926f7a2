# A device that must rejoin while its owner is suspended or over quota loses the messages of that time

Bug: JA2

Found by: the independent test of the record against every promise at `414cbc76`.

Open: A device that must rejoin while its owner is suspended or over quota loses the messages of that time.

**How it showed.** A suspended person's device has to rejoin, and is connected while another member writes.

**Not reached.** No fix has been tried.

**Test.** [`ja2_a_suspension_loses_messages.py`](../../audit/bugs/quotas/ja2_a_suspension_loses_messages.py), expected to fail.
