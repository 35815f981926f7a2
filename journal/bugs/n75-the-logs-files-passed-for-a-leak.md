# The month's check took the log's own files for leaked descriptors

Bug: N75

Found by: a run of `steady-month`; by whom is not recorded.

## How it showed

`steady-month` (seed 112095527) failed with "the number of open files still grows". The five relays had between 75 and 82 all month, rising and falling with the size of their logs, and 83 on day 34.

## The cause

Each file of a log is held open until it is purged. The last five days fell in a rise, which ended one higher than the earlier ones.

## The fix

One descriptor for each file of the logs is left out of the count, as their size is judged apart. A second descriptor for such a file counts, and so does one for a file that has been deleted.

## What it costs

Nothing.

## The test

That workload, and `only_devices_that_are_connected_and_the_logs_own_files_go_uncounted`.

## Checked independently

The change is sound. The old count followed the size of the logs, whose rise and fall the check already allows, and a descriptor that is doubled or outlives its file still counts. In the runs since, the count was the same on nearly every day.

It gives up one thing. Many small files of the log that were never purged would now show only in the logs' bytes, as they would be lost among the files of history. We know of no way for that to happen.
The change had no test, and now has one.
