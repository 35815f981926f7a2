# The month's check took the log's own files for leaked descriptors

Bug: N75

## How it showed

`steady-month` (seed 112095527) failed with "the number of open files still grows". The five relays had between 75 and 82 all month, rising and falling with the size of their logs, and 83 on day 34.

## The cause

Each file of a log is held open until it is purged. The last five days fell in a rise, which ended one higher than the earlier ones.

## The fix

One descriptor for each file of the logs is left out of the count, as their size is judged apart. A second descriptor for such a file counts, and so does one for a file that has been deleted.

## What it costs

Nothing.

## The test

That workload. There is no test in `make test`.
