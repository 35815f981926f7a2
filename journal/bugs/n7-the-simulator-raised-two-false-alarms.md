# The simulator failed two kinds of sound run

Bug: N7

Found by: a run of the simulator; by whom is not recorded.

## How it showed

Seed 556000580 of `88f2c6b` could not read from a node in its final check. In another run a phone seemed to enter an epoch in which it had no seat.

## The cause

In the first, a disk broke and its node was paused until after the faults had ended. A paused node still seems to serve, so the drain ended, and the node then woke, learned of the failure and rightly stopped. In the second, a phone crashed before its first save and rightly enrolled with a new key, but its diary kept the old id.

## The fix

A drain lasts until no node is paused and no disk's failure is still to be reported, so it now also checks that those nodes recover. The diary takes the new id. No check was weakened.

## What it costs

Nothing.

## The test

`the_drain_outlasts_a_pause_and_a_disk_failure_that_is_reported_late` and `a_phone_that_crashes_before_its_first_save_is_judged_under_its_new_id` fail without the fixes.
