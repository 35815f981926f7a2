# After a rollback, one relay that is restored from the lost period can lead

Bug: SA1

Found by: the independent test of the operator's tools at `414cbc76`.

Open: After a rollback, one relay that is restored from the lost period can lead, and fork groups.

**How it showed.** After a rollback, one relay whose disk dates from the lost period forks the log, and nothing notices.

**Not reached.** No fix has been tried.

**Test.** [`sa1_one_backup_of_the_lost_period_forks.py`](../../audit/bugs/restores/sa1_one_backup_of_the_lost_period_forks.py), expected to fail.
