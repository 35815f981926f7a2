# On a starved machine, a short connection can still leave another group's old messages to expire

Bug: T15

Found by: repeating the new tests at low priority, under a load of 120.

Open: On a starved machine, a short connection can still leave another group's old messages to expire.

`whatever_connects_reads_other_groups_old_backlogs_or_warns_of_them` failed once, with a gap. We infer that the wait of V14's fix ended after its 5 s without progress.

**Not reached.** No fix has been tried.

**Test.** None yet.
