# A lost Create was put off for ever

Bug: N2

Found by: a run of the simulator; by whom is not recorded.

## How it showed

A simulated run ended with a group still being created, 90 s after the last fault.

## The cause

One timer served both the Create and its Follow. Once the Follow had been answered, each advance of the group reset that timer. Every timeout of a device advances every group, so another timer that fired about once a second kept this one from running out. The reset also discarded the wait that a refusal had named.

## The fix

While a group is being created, only its first record stops the timer.

## What it costs

Nothing.

## The test

`a_lost_creation_is_repeated_however_often_the_device_is_woken` and `a_refused_creation_is_repeated_at_the_time_that_the_relay_names` fail without the fix.
