# An unread record kept its whole page of history alive

Bug: N111

Found by: an independent attack on the fix of N48.

**How it showed.** A device had a page of history read for each of 200 groups. On another connection it then took the last record of each, and read nothing. That connection kept 25 MiB of a gateway's memory alive, of which the
[budgets](n48-unread-records-had-no-budget.md) counted 30 KiB. Each further connection could do the same with fresh pages, and one person may have 512 to a gateway thread.

**Cause.** A page's records shared one buffer, and a session was charged only for the records that it held.

**Fix.** A gateway gives each record of a page a buffer of its own.

**Cost.** One more copy of each page, and an allocation for each record, once for all its readers.

**Test.** `unread_records_of_history_keep_no_whole_page_alive` fails without the fix, with 800 pages alive.

Checked independently: the test fails without the fix. By reading, a page of one record and a live record each have a buffer of their own already.
