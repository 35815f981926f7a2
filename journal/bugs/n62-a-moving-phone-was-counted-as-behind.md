# The load generator counted a phone that was changing relays as behind

Bug: N62

Found by: a test that failed on a busy machine; by whom is not recorded.

## How it showed

`a_loss_in_one_part_is_caught_by_the_merge` failed in 3 of about 80 runs on a busy machine. The planted loss was caught, but was reported as a device that was still behind (P12), and not as a loss (P9).

## The cause

The generator looks once, at the end, for phones that have not caught up. A trace showed a phone that had been idle for ten seconds, and had dialled its nearest relay 32 ms before that look.

## The fix

A phone that had caught up when it dialled, in the last two seconds, and has nothing to send, is not counted as behind. Whatever it lacks is then reported as lost, so the check is no less strict.

The audit's `turnover` then failed once in the same way. Its drain had ended with every phone at rest, and at the last look one was not. That phone held errands for a seat that it had never been given, which
are called moot only if it has caught up, so they were reported as unanswered. No trace shows that it was changing relays. Such errands no longer keep a moving phone from being taken as caught up.
Checked independently, by reading: they end as they would have up to two seconds earlier, and the checker still judges whether each was rightly moot.

## What it costs

Nothing.

## The test

That test, unchanged. It shows the fault only by chance.
